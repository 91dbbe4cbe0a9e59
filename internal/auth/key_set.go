package auth

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"pacelog/internal/retry"
)

const (
	// keyRefreshInterval bounds how long a withdrawn key is accepted while the issuer is reachable.
	keyRefreshInterval = 5 * time.Minute
	// minKeyRefreshInterval bounds the requests to the issuer that tokens with unknown key IDs cause.
	minKeyRefreshInterval = 5 * time.Second
	keyFetchTimeout       = 5 * time.Second
	maxKeySetBytes        = 1 << 20
)

// keySet holds the issuer's public keys. It keeps the previous ones while it cannot load them.
type keySet struct {
	source string
	logger *slog.Logger

	keys      atomic.Pointer[[]jose.JSONWebKey] // nil until the first load has succeeded
	lastLoad  atomic.Pointer[keyLoad]
	refreshes singleflight.Group

	mutex sync.Mutex // orders the writes of keys
	// fetchTime precedes the request to the issuer that has returned keys, which may have been another node's.
	fetchTime time.Time
	// ownChanges and peerChanges tell FollowPeers that this node, or another, has loaded a different set.
	ownChanges, peerChanges chan struct{}
}

type keyLoad struct {
	startTime, endTime time.Time
	err                error
}

// NewTokenVerifier checks config, and loads its key set if that is a file. The caller must call Run.
func NewTokenVerifier(config TokenConfig, logger *slog.Logger) (*TokenVerifier, error) {
	if config.KeySet == "" || config.Issuer == "" || config.Audience == "" || config.UserClaim == "" {
		return nil, errors.New("logins by token need --oauth-jwks, --oauth-issuer, --oauth-audience and --oauth-user-claim")
	}
	verifier := &TokenVerifier{config, &keySet{source: config.KeySet, logger: logger, ownChanges: make(chan struct{}, 1), peerChanges: make(chan struct{}, 1)}}
	verifier.lastLoad.Store(&keyLoad{})
	if !verifier.isURL() {
		keys, err := verifier.loadKeys()
		if err == nil && len(keys) == 0 {
			err = verifier.newNoKeyError()
		}
		if err != nil {
			return nil, fmt.Errorf("--oauth-jwks: %w", err)
		}
		verifier.storeKeys(keys, time.Now())
		return verifier, nil
	}
	parsed, err := url.Parse(config.KeySet)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return nil, errors.New("--oauth-jwks must be a file, or a URL of the form https://HOST/PATH without a user or password")
	}
	if address, _ := netip.ParseAddr(parsed.Hostname()); parsed.Scheme != "https" && (parsed.Scheme != "http" || !address.IsLoopback()) {
		return nil, fmt.Errorf("--oauth-jwks %s must use https, unless its host is a loopback address", config.KeySet)
	}
	return verifier, nil
}

func (s *keySet) isURL() bool { return strings.Contains(s.source, "://") }

// Run refreshes the keys until ctx ends.
func (s *keySet) Run(ctx context.Context) {
	for {
		delay := keyRefreshInterval
		if s.refreshKeys(ctx) != nil {
			delay = 2 * minKeyRefreshInterval
		}
		if !retry.Sleep(ctx, delay) {
			return
		}
	}
}

// GetFailure returns why the latest load of the keys failed or found none, or nil.
func (s *keySet) GetFailure() error {
	err := s.lastLoad.Load().err
	if keys := s.keys.Load(); err == nil && keys != nil && len(*keys) == 0 {
		return s.newNoKeyError()
	}
	return err
}

func (s *keySet) newNoKeyError() error {
	return fmt.Errorf(`%s has no public signing key in its member "keys"; give the issuer's jwks_uri, or a copy of that document`, s.source)
}

// newKeyCheck returns the Principal.isIssuerWithdrawn of a token that signer has verified.
func (s *keySet) newKeyCheck(signer jose.JSONWebKey) func() bool {
	return newIssuerCheck(&s.keys, func(keys *[]jose.JSONWebKey) bool {
		return slices.ContainsFunc(*keys, func(key jose.JSONWebKey) bool { return hasSamePublicKey(key, signer) })
	})
}

func hasSamePublicKey(a, b jose.JSONWebKey) bool {
	public, isComparable := a.Key.(interface{ Equal(crypto.PublicKey) bool })
	return isComparable && public.Equal(b.Key)
}

// findKeys returns the keys that may have signed a token with keyID, which may be empty. With needsReload, the known ones have not.
func (s *keySet) findKeys(ctx context.Context, keyID string, needsReload bool) ([]jose.JSONWebKey, error) {
	selectKeys := func() []jose.JSONWebKey {
		if keys := s.keys.Load(); keys != nil {
			return slices.DeleteFunc(slices.Clone(*keys), func(key jose.JSONWebKey) bool { return keyID != "" && key.KeyID != "" && key.KeyID != keyID })
		}
		return nil
	}
	if keys := selectKeys(); len(keys) > 0 && !needsReload {
		return keys, nil
	}
	// The issuer may have just added the key. A refusal is final for clients, so it needs a load that began after the token arrived.
	for arrivalTime := time.Now(); ; {
		if !retry.Sleep(ctx, time.Until(s.lastLoad.Load().endTime.Add(minKeyRefreshInterval))) {
			return nil, ctx.Err()
		}
		err := s.refreshKeys(ctx)
		isRecent := !s.lastLoad.Load().startTime.Before(arrivalTime) // a load stores its keys first
		switch keys := selectKeys(); {
		case len(keys) > 0 && !needsReload || err == nil && isRecent:
			return keys, nil
		case err != nil:
			return nil, fmt.Errorf("%w: the issuer's keys are unavailable", ErrBusy)
		}
	}
}

// storeKeys keeps whichever keys the issuer has returned later.
func (s *keySet) storeKeys(keys []jose.JSONWebKey, fetchTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fetchTime.Before(s.fetchTime) {
		return
	}
	s.fetchTime = fetchTime
	if replaced := s.keys.Swap(&keys); len(keys) == 0 && (replaced == nil || len(*replaced) > 0) {
		s.logger.Warn("the token issuer publishes no signing key, so every token is refused", "source", s.source)
	}
}

// refreshKeys loads the keys, unless another caller has just done so.
func (s *keySet) refreshKeys(ctx context.Context) error {
	results := s.refreshes.DoChan("", func() (any, error) {
		previous := s.lastLoad.Load()
		if time.Since(previous.endTime) < minKeyRefreshInterval {
			return nil, previous.err
		}
		startTime := time.Now()
		keys, err := s.loadKeys()
		if err == nil {
			replaced := s.keys.Load()
			if s.storeKeys(keys, startTime); replaced != nil && !slices.EqualFunc(*replaced, keys, hasSamePublicKey) {
				signalChange(s.ownChanges)
			}
		} else if previous.err == nil {
			s.logger.Warn("cannot load the token issuer's keys; any previous ones stay in use", "error", err)
		}
		s.lastLoad.Store(&keyLoad{startTime, time.Now(), err})
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// loadKeys skips the keys that are not for signatures, or of a type that the library lacks, as RFC 7517 asks. A set
// without any other key is valid: the issuer has withdrawn them all.
func (s *keySet) loadKeys() (keys []jose.JSONWebKey, _ error) {
	readSource := readTextFile
	if s.isURL() {
		readSource = fetchKeySet
	}
	content, err := readSource(s.source)
	if err != nil {
		return nil, err
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(content, &set); err != nil {
		return nil, fmt.Errorf("%s is not a JSON Web Key Set: %w", s.source, err)
	}
	for index, encoded := range set.Keys {
		var key jose.JSONWebKey
		if err := key.UnmarshalJSON(encoded); err != nil {
			s.logger.Warn("skipped an unreadable key of the token issuer", "source", s.source, "index", index, "error", err)
		} else if key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	if set.Keys == nil { // another document, such as an error
		return nil, s.newNoKeyError()
	}
	return keys, nil
}

// fetchKeySet follows no redirect, which could leave https or the host that the operator has named.
func fetchKeySet(address string) ([]byte, error) {
	client := http.Client{Timeout: keyFetchTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Get(address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d, expected 200", address, response.StatusCode)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetBytes))
}
