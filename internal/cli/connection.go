package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/retry"
	"pacelog/internal/server"
)

const (
	dialTimeout   = 3 * time.Second
	retryInterval = 250 * time.Millisecond
	// responseMargin lets a server that waits for the whole --timeout still deliver its own error.
	responseMargin = 5 * time.Second
	// startupTimeout covers the 3 s for which a starting node waits for the metadata group.
	startupTimeout   = 5 * time.Second
	passwordVariable = "PACELOG_PASSWORD"
)

// connectionFlags says how to reach a cluster. Each flag is also an environment variable.
type connectionFlags struct {
	flags        *pflag.FlagSet
	servers      []string
	brokers      []string
	tlsDirectory string
	user         string
	passwordPath string
	timeout      time.Duration
	transfers    transferMonitor // of all Kafka connections

	// Set by load.
	tlsConfig *tls.Config
	password  string
}

func newConnectionFlags() *connectionFlags {
	c := &connectionFlags{flags: pflag.NewFlagSet("connection", pflag.ContinueOnError)}
	c.flags.StringSliceVar(&c.servers, "server", []string{server.DefaultHTTPAddress}, "HTTP `URL` of any node; a list is tried in turn ($PACELOG_SERVER)")
	c.flags.StringVar(&c.tlsDirectory, "tls-dir", "", "`directory` with ca.crt, and the administrator's tls.crt and tls.key if any ($PACELOG_TLS_DIR)")
	c.flags.StringVar(&c.user, "user", "", "`name` to log in with, using --password-file or $"+passwordVariable+" ($PACELOG_USER)")
	c.flags.StringVar(&c.passwordPath, "password-file", "", "`file` that holds the password of --user")
	c.flags.DurationVar(&c.timeout, "timeout", 30*time.Second, "how long to wait for the cluster to answer")
	return c
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	c := newConnectionFlags()
	command.Flags().AddFlagSet(c.flags)
	return c
}

// load reads the environment and the files that the flags name.
func (c *connectionFlags) load() (err error) {
	if err := applyEnvironment(c.flags); err != nil {
		return err
	}
	if c.timeout <= 0 {
		return fmt.Errorf("--timeout %s is not positive", c.timeout)
	}
	if c.tlsDirectory != "" {
		if c.tlsConfig, err = auth.LoadClientConfig(c.tlsDirectory); err != nil {
			return fmt.Errorf("--tls-dir: %w", err)
		}
	}
	if c.user == "" {
		return nil
	}
	if c.tlsConfig == nil {
		return errors.New("--user needs --tls-dir: a password is sent only over TLS")
	}
	c.tlsConfig.Certificates = nil // a certificate would log in as the administrator instead
	if c.passwordPath != "" {
		c.password, _, err = readPasswordFile(c.passwordPath)
		return err
	}
	if c.password = os.Getenv(passwordVariable); c.password == "" {
		return fmt.Errorf("--user %s needs --password-file or %s", c.user, passwordVariable)
	}
	return nil
}

// newAdminClient returns a client for --server that also fails over to extraAddresses.
func (c *connectionFlags) newAdminClient(extraAddresses ...string) (*api.Client, error) {
	return c.newFailoverClient(append(splitList(c.servers), extraAddresses...), min(c.timeout, startupTimeout))
}

// newNodeClient returns a client that sends each request once, to one node.
func (c *connectionFlags) newNodeClient(address string) (*api.Client, error) {
	if strings.HasPrefix(splitList(c.servers)[0], "https://") { // also without --tls-dir
		address = "https://" + address
	}
	return c.newFailoverClient([]string{address}, 0)
}

func (c *connectionFlags) newFailoverClient(addresses []string, startupTime time.Duration) (*api.Client, error) {
	scheme := "http"
	if c.tlsConfig != nil {
		scheme = "https"
	}
	transport := &failoverTransport{startupDeadline: time.Now().Add(startupTime), transport: &http.Transport{
		DialContext:           (&net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}).DialContext,
		TLSClientConfig:       c.tlsConfig,
		TLSHandshakeTimeout:   c.timeout,
		ResponseHeaderTimeout: c.timeout + responseMargin,
		MaxIdleConnsPerHost:   16,
	}}
	for _, address := range addresses {
		text := address
		if !strings.Contains(text, "://") {
			text = scheme + "://" + text
		}
		parsed, err := url.Parse(text)
		switch {
		case err != nil || parsed.User != nil:
			return nil, errors.New("--server must have the form http://HOST:PORT or https://HOST:PORT, without a user or password")
		case parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" || parsed.Scheme != "http" && parsed.Scheme != "https":
			return nil, fmt.Errorf("--server %q does not have the form http://HOST:PORT or https://HOST:PORT", address)
		case parsed.Scheme == "http" && c.tlsConfig != nil:
			return nil, fmt.Errorf("--server %s must use https:// with --tls-dir", address)
		}
		transport.servers = append(transport.servers, parsed)
	}
	if len(transport.servers) == 0 {
		return nil, errors.New("--server is empty")
	}
	first := transport.servers[0]
	return api.NewClient(first.Scheme+"://"+first.Host, &http.Client{Transport: transport}).WithBasicAuth(c.user, c.password), nil
}

// failoverTransport sends requests to one server until that fails. It repeats a request on the next server
// only if the request was not sent, was refused as unavailable, or changes nothing.
type failoverTransport struct {
	transport *http.Transport
	servers   []*url.URL
	index     atomic.Int32
	// Until startupDeadline, a request that is refused as unavailable is repeated: its server may have just started.
	startupDeadline time.Time
}

// connectionError is a request that got no response.
type connectionError struct {
	server    string
	wasUnsent bool
	isChange  bool
	err       error
}

func (e *connectionError) Unwrap() error { return e.err }

func (e *connectionError) Error() string {
	if errors.As(e.err, new(x509.HostnameError)) {
		return fmt.Sprintf("the certificate of %s names another host; use a host that was given to 'pacelog cert create'", e.server)
	}
	if certificateErr := new(tls.CertificateVerificationError); errors.As(e.err, &certificateErr) {
		return fmt.Sprintf("%s is not trusted (%v); --tls-dir must hold the cluster's ca.crt", e.server, certificateErr.Err)
	}
	switch {
	case errors.As(e.err, new(tls.RecordHeaderError)):
		return fmt.Sprintf("%s does not use TLS; use http:// and no --tls-dir", e.server)
	case e.wasUnsent:
		return fmt.Sprintf("cannot connect to %s (%v); start a node, or set --server to a node's HTTP address", e.server, e.err)
	case e.isChange:
		return fmt.Sprintf("no answer from %s (%v); the request may or may not have taken effect", e.server, e.err)
	}
	return fmt.Sprintf("no answer from %s (%v); --server must be a node's HTTP address", e.server, e.err)
}

func (t *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for {
		response, err := t.sendWithFailover(request)
		if err != nil || time.Until(t.startupDeadline) < retryInterval || !isRefusedAsUnavailable(response) {
			return response, err
		}
		if !retry.Sleep(request.Context(), retryInterval) {
			return nil, request.Context().Err()
		}
	}
}

// isRefusedAsUnavailable closes the body of a response with status 503, and replaces it with a copy.
func isRefusedAsUnavailable(response *http.Response) bool {
	if response.StatusCode != http.StatusServiceUnavailable {
		return false
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, api.MaxErrorBytes))
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	var refusal api.Error
	return json.Unmarshal(body, &refusal) == nil && refusal.Code == api.CodeUnavailable
}

func (t *failoverTransport) sendWithFailover(request *http.Request) (*http.Response, error) {
	var failure *connectionError
	first := int(t.index.Load())
	for offset := range t.servers {
		index := (first + offset) % len(t.servers)
		target := t.servers[index]
		attempt := request.Clone(request.Context())
		attempt.URL.Scheme, attempt.URL.Host, attempt.Host = target.Scheme, target.Host, target.Host
		var err error
		if request.GetBody != nil {
			if attempt.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
		response, err := t.transport.RoundTrip(attempt)
		if err == nil && (response.StatusCode != http.StatusServiceUnavailable || offset == len(t.servers)-1 ||
			request.Method != http.MethodGet && !isRefusedAsUnavailable(response)) {
			return response, nil
		}
		t.index.Store(int32((index + 1) % len(t.servers)))
		if err == nil { // the node is starting, or is isolated
			_ = response.Body.Close()
			continue
		}
		failure = &connectionError{server: target.String(), isChange: request.Method != http.MethodGet, err: err}
		if dialErr := new(net.OpError); errors.As(err, &dialErr) && dialErr.Op == "dial" {
			failure.wasUnsent, failure.err = true, dialErr.Err
		}
		if failure.isChange && !failure.wasUnsent || request.Context().Err() != nil {
			break
		}
	}
	return nil, failure
}

// isTransient reports whether repeating an idempotent request that failed with err may succeed.
func isTransient(err error) bool {
	if refusal := new(api.Error); errors.As(err, &refusal) {
		return refusal.Code == api.CodeUnavailable || refusal.Code == api.CodeOutcomeUnknown
	}
	return errors.As(err, new(*connectionError)) &&
		!errors.As(err, new(*tls.CertificateVerificationError)) && !errors.As(err, new(tls.RecordHeaderError))
}

// retryTransient repeats an idempotent request until it succeeds, is refused, or timeout has passed.
func retryTransient[T any](ctx context.Context, timeout time.Duration, request func() (T, error)) (T, error) {
	var result T
	policy := retry.Policy{Interval: retryInterval, Timeout: timeout, IsRetriable: isTransient}
	err := policy.Run(ctx, func() (err error) {
		result, err = request()
		return err
	})
	return result, err
}
