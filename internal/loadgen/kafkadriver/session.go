package kafkadriver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/loadgen/pipeline"
)

const maxResponseBytes = 256 << 20

var formatter = kmsg.NewRequestFormatter(kmsg.FormatterClientID("pacelog-bench"))

// maxVersions are the newest versions that name topics rather than topic IDs.
var maxVersions = map[kmsg.Key]int16{
	kmsg.Produce: 11, kmsg.Fetch: 12, kmsg.ListOffsets: 7, kmsg.Metadata: 12, kmsg.InitProducerID: 4,
	kmsg.SASLHandshake: 1, kmsg.SASLAuthenticate: 1,
}

// session is an authenticated connection.
type session struct {
	net.Conn
	pipelined     *pipeline.Conn // Conn or what is beneath its TLS; nil for sequential requests
	versions      map[int16]int16
	reader        *bufio.Reader
	request       []byte
	frame         []byte
	correlationID int32
}

// dial connects and authenticates. The first session negotiates the versions for all later ones.
func (d *Driver) dial(ctx context.Context, address string, isPipelined bool) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, d.config.RequestTimeout)
	defer cancel()
	conn, err := d.config.Dial(ctx, address)
	var pipelined *pipeline.Conn
	if err == nil && isPipelined {
		pipelined, err = d.pool.Adopt(conn)
		conn = pipelined
	}
	if err != nil {
		return nil, err
	}
	if d.config.TLS != nil {
		config := d.config.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		// The first Write must not run the handshake: it would wait for the event loop, with a mutex that the loop needs.
		secured := tls.Client(conn, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
		}
		conn = secured
	}
	s := &session{Conn: conn, pipelined: pipelined, versions: d.versions, reader: bufio.NewReader(conn)}
	if s.versions == nil {
		err = s.negotiateVersions(ctx)
	}
	if err == nil && d.config.SASL != nil {
		err = d.authenticate(ctx, s, address)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return s, nil
}

func (s *session) negotiateVersions(ctx context.Context) error {
	response, err := s.call(ctx, kmsg.NewPtrApiVersionsRequest())
	if err != nil {
		return err
	}
	s.versions = map[int16]int16{}
	for _, key := range response.(*kmsg.ApiVersionsResponse).ApiKeys {
		s.versions[key.ApiKey] = min(key.MaxVersion, maxVersions[kmsg.Key(key.ApiKey)])
	}
	return kerr.ErrorForCode(response.(*kmsg.ApiVersionsResponse).ErrorCode)
}

func (d *Driver) authenticate(ctx context.Context, s *session, address string) error {
	response, err := s.call(ctx, &kmsg.SASLHandshakeRequest{Mechanism: d.config.SASL.Name()})
	if err != nil {
		return err
	}
	if err := kerr.ErrorForCode(response.(*kmsg.SASLHandshakeResponse).ErrorCode); err != nil {
		return err
	}
	exchange, message, err := d.config.SASL.Authenticate(ctx, address)
	for isDone := false; err == nil && !isDone; {
		if response, err = s.call(ctx, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: message}); err != nil {
			return err
		}
		reply := response.(*kmsg.SASLAuthenticateResponse)
		if err := kerr.ErrorForCode(reply.ErrorCode); err != nil {
			return err
		}
		isDone, message, err = exchange.Challenge(reply.SASLAuthBytes)
	}
	return err
}

// call makes one request. The response's byte slices are valid until the next call. After an error the
// session is unusable.
func (s *session) call(ctx context.Context, request kmsg.Request) (kmsg.Response, error) {
	stop := context.AfterFunc(ctx, func() { _ = s.SetDeadline(time.Now()) })
	request.SetVersion(s.versions[request.Key()])
	s.correlationID++
	response := request.ResponseKind()
	s.request = formatter.AppendRequest(s.request[:0], request, s.correlationID)
	_, err := s.Write(s.request)
	if err == nil {
		err = s.readResponse(s.correlationID, response)
	}
	if !stop() {
		return nil, fmt.Errorf("%s request to %s: %w", kmsg.NameForKey(request.Key()), s.RemoteAddr(), ctx.Err())
	}
	return response, err
}

func (s *session) readResponse(correlationID int32, response kmsg.Response) error {
	prefix, err := s.reader.Peek(4)
	if err != nil {
		return err
	}
	size, err := getResponseSize(prefix)
	if err != nil {
		return err
	}
	s.frame = slices.Grow(s.frame[:0], 4+size)[:4+size]
	if _, err := io.ReadFull(s.reader, s.frame); err != nil {
		return err
	}
	body, err := getResponseBody(s.frame[4:], correlationID, response.IsFlexible())
	if err != nil {
		return err
	}
	return response.ReadFrom(body)
}

// caller makes sequential requests, with one session per server.
type caller struct {
	driver   *Driver
	sessions map[int32]*session
}

func newCaller(d *Driver) *caller { return &caller{driver: d, sessions: map[int32]*session{}} }

func (c *caller) call(ctx context.Context, node int32, request kmsg.Request, timeout time.Duration) (response kmsg.Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s := c.sessions[node]
	if s == nil {
		s, err = c.driver.dialNode(ctx, node, false)
	}
	if err == nil {
		c.sessions[node] = s
		if response, err = s.call(ctx, request); err != nil {
			_ = s.Close()
			delete(c.sessions, node)
		}
	}
	if err != nil {
		c.driver.isMetadataStale.Store(true)
	}
	return response, err
}

func (c *caller) close() {
	for _, s := range c.sessions {
		_ = s.Close()
	}
}
