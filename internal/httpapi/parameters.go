package httpapi

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// parameters reads a query string. After the first failure, the getters' results are meaningless.
type parameters struct {
	values  url.Values
	failure *apiError
}

// parseParameters refuses unknown and repeated names, because ignoring a misspelled "producer" or
// "min_offset" would silently drop a guarantee.
func parseParameters(r *http.Request, knownNames []string) parameters {
	values, err := url.ParseQuery(r.URL.RawQuery)
	p := parameters{values: values}
	if err != nil {
		p.fail("malformed query string: %v", err)
	}
	for name, occurrences := range values {
		if !slices.Contains(knownNames, name) {
			p.fail("unknown parameter %s; expected one of: %s", quoteInput(name), strings.Join(knownNames, ", "))
		} else if len(occurrences) > 1 {
			p.fail("parameter %s is given %d times", name, len(occurrences))
		}
	}
	return p
}

func (p *parameters) fail(format string, arguments ...any) {
	if p.failure == nil {
		p.failure = newError(errInvalid, format, arguments...)
	}
}

func (p *parameters) getInteger(name string, fallback, lowest, highest int64) int64 {
	if !p.values.Has(name) {
		return fallback
	}
	return p.parseInteger(name, p.values.Get(name), lowest, highest)
}

func (p *parameters) parseInteger(name, text string, lowest, highest int64) int64 {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < lowest || value > highest {
		p.fail("%s is %s; expected an integer from %d to %d", name, quoteInput(text), lowest, highest)
		return lowest
	}
	return value
}

func (p *parameters) getDuration(name string, fallback, lowest time.Duration) time.Duration {
	return time.Duration(p.getInteger(name, fallback.Milliseconds(), lowest.Milliseconds(), maxWait.Milliseconds())) * time.Millisecond
}

// getChoice returns one of choices; the first is the default.
func (p *parameters) getChoice(name string, choices ...string) string {
	if !p.values.Has(name) {
		return choices[0]
	}
	value := p.values.Get(name)
	if !slices.Contains(choices, value) {
		p.fail("%s is %s; expected one of: %s", name, quoteInput(value), strings.Join(choices, ", "))
	}
	return value
}

// getKey returns the key or key_base64 parameter, or nil.
func (p *parameters) getKey() []byte {
	hasText, hasBase64 := p.values.Has("key"), p.values.Has("key_base64")
	switch {
	case hasText && hasBase64:
		p.fail("give key or key_base64, not both")
	case hasText:
		return []byte(p.values.Get("key"))
	case hasBase64:
		key, err := base64.StdEncoding.DecodeString(p.values.Get("key_base64"))
		if err != nil {
			p.fail("key_base64 is %s; expected padded standard base64, with + escaped as %%2B", quoteInput(p.values.Get("key_base64")))
		}
		return key
	}
	return nil
}
