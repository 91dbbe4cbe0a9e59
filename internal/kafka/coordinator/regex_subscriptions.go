package coordinator

import (
	"fmt"
	"regexp"
	"slices"
	"weak"

	"pacelog/internal/controller"
)

const maxRegexBytes = 4096

// compileTopicRegex returns an RE2 expression for matchesWholeName.
func compileTopicRegex(pattern string) (*regexp.Regexp, error) {
	if len(pattern) > maxRegexBytes {
		return nil, fmt.Errorf("the regular expression has %d bytes, above the limit of %d", len(pattern), maxRegexBytes)
	}
	compiled, err := regexp.Compile(pattern)
	if err == nil {
		compiled.Longest()
	}
	return compiled, err
}

func matchesWholeName(compiled *regexp.Regexp, name string) bool {
	match := compiled.FindStringIndex(name)
	return match != nil && match[1]-match[0] == len(name)
}

// regexMatches caches the topics of one expression, which the members of a consumer group usually share.
type regexMatches struct {
	pattern string
	catalog weak.Pointer[controller.Catalog]
	topics  []string
}

// listTopics returns the sorted names that match a valid pattern and pass mayDescribe, or nil. Internal topics never match.
func (r *regexMatches) listTopics(catalog *controller.Catalog, pattern string, mayDescribe func(topic string) bool) (names []string) {
	if r.pattern != pattern || r.catalog.Value() != catalog {
		*r = regexMatches{pattern: pattern, catalog: weak.Make(catalog)}
		if compiled, err := compileTopicRegex(pattern); err == nil && pattern != "" {
			for name := range catalog.Topics {
				if findLiveTopicByName(catalog, name) != nil && !controller.IsInternalTopic(name) && matchesWholeName(compiled, name) {
					r.topics = append(r.topics, name)
				}
			}
			slices.Sort(r.topics)
		}
	}
	for _, name := range r.topics {
		if mayDescribe(name) {
			names = append(names, name)
		}
	}
	return names
}
