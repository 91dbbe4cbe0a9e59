// Package httpdriver connects the load generator to pacelog's HTTP API, with named producers and
// server-sent events.
package httpdriver

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
)

const (
	requestTimeout   = 10 * time.Second
	retryBackoff     = 20 * time.Millisecond
	setupConcurrency = 32
)

// Config describes the servers.
type Config struct {
	URLs           []string
	Topic          string
	TLS            *tls.Config
	User, Password string
	// PreferLeaders starts each producer and consumer at its partition's leader. Otherwise they are spread
	// over URLs, as by a load balancer. After a failure they move to the next URL in either case.
	PreferLeaders bool
}

// Driver implements loadgen.Driver.
type Driver struct {
	config          Config
	client          *http.Client
	leaderAddresses []string // by group
	streams         []*stream

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Open looks up the topic at the first URL.
func Open(ctx context.Context, config Config) (*Driver, error) {
	d := &Driver{config: config, client: newClient(config)}
	var topic struct {
		Partitions []struct {
			LeaderAddress string `json:"leader_address"`
		} `json:"partitions"`
	}
	if err := d.call(ctx, d.client, http.MethodGet, 0, "", nil, &topic); err != nil {
		return nil, err
	}
	for _, partition := range topic.Partitions {
		d.leaderAddresses = append(d.leaderAddresses, partition.LeaderAddress)
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	return d, nil
}

func newClient(config Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, DisableCompression: true}}
}

// Close ends all connections.
func (d *Driver) Close() {
	d.cancel()
	d.goroutines.Wait()
	d.client.CloseIdleConnections()
}

// GetGroupCount implements loadgen.Driver.
func (d *Driver) GetGroupCount() int { return len(d.leaderAddresses) }

// Prepare implements loadgen.Driver. Every stream has its own connection.
func (d *Driver) Prepare(ctx context.Context, streams []loadgen.Stream) error {
	runID := rand.Text()[:8]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index, description := range streams {
		s := &stream{
			driver: d, client: newClient(d.config), wakeup: make(chan struct{}, 1),
			producer: fmt.Sprintf("%s-%d", runID, description.Producer), serverIndex: d.chooseServer(description.Group, index/d.GetGroupCount()),
		}
		d.streams = append(d.streams, s)
		d.goroutines.Go(s.run)
		group.Go(func() error { return d.call(ctx, s.client, http.MethodGet, s.serverIndex, "?key=", nil, &struct{}{}) })
	}
	return group.Wait()
}

func (d *Driver) chooseServer(group, spreadIndex int) int {
	for index, url := range d.config.URLs {
		if d.config.PreferLeaders && (url == "http://"+d.leaderAddresses[group] || url == "https://"+d.leaderAddresses[group]) {
			return index
		}
	}
	return spreadIndex
}

// Send implements loadgen.Driver.
func (d *Driver) Send(request *loadgen.Append) { d.streams[request.Stream].enqueue(request) }

// responseError is a response with a status other than 200.
type responseError struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
	Outcome string `json:"outcome"`
}

func (e *responseError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.Message) }

func (e *responseError) isRetriable() bool {
	return e.status == http.StatusTooManyRequests || e.status == http.StatusServiceUnavailable
}

// openResponse sends a request for a path below the topic's, and returns the body of a successful response.
func (d *Driver) openResponse(ctx context.Context, client *http.Client, method string, serverIndex int, path string, body []byte) (io.ReadCloser, error) {
	url := d.config.URLs[serverIndex%len(d.config.URLs)] + "/v1/topics/" + d.config.Topic + path
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if d.config.User != "" {
		request.SetBasicAuth(d.config.User, d.config.Password)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	refusal := &responseError{status: response.StatusCode}
	if err := json.UnmarshalRead(response.Body, refusal); err != nil {
		return nil, fmt.Errorf("decode a response with status %d: %w", response.StatusCode, err)
	}
	return nil, refusal
}

func (d *Driver) call(ctx context.Context, client *http.Client, method string, serverIndex int, path string, body []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := d.openResponse(ctx, client, method, serverIndex, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.UnmarshalRead(response, result)
}
