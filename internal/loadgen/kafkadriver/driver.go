// Package kafkadriver connects the load generator to any Kafka-protocol server. It is a thin client on
// kmsg, because a full client per emulated producer would cost more than the servers under test.
package kafkadriver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/pipeline"
	"pacelog/internal/retry"
)

// Config describes the servers and the client's behavior. Zero values select the defaults.
type Config struct {
	Seeds []string
	Topic string
	TLS   *tls.Config
	SASL  sasl.Mechanism
	// Dial replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// RequestTimeout closes a connection that leaves a request unanswered, default 2 s. A request also
	// moves to a new leader as soon as any server names one.
	RequestTimeout time.Duration
	// MaxMergeCount is how many waiting appends share a batch once five batches of their producer and
	// partition are in flight, as in real clients; default 64. With 1, a stream's rate is limited to five
	// appends per round trip.
	MaxMergeCount int
	// Linger is how long an append waits for others of its producer and partition to share its batch.
	Linger time.Duration
	// UsesZstd compresses every batch.
	UsesZstd bool
	// TrustNotLeader treats NOT_LEADER_OR_FOLLOWER and KAFKA_STORAGE_ERROR as "not written", which the
	// verifier then checks. pacelog promises that; Apache Kafka also returns them after appending.
	TrustNotLeader bool
}

const (
	// setupTimeout bounds each phase of the setup, which retries.
	setupTimeout     = 30 * time.Second
	setupConcurrency = 32
	retryBackoff     = 10 * time.Millisecond
)

// Driver implements loadgen.Driver.
type Driver struct {
	config         Config
	versions       map[int16]int16
	produceVersion int16
	partitions     []*partition
	streams        []*stream
	checkTimes     []atomic.Int64 // by stream; apart from the streams, so that sweep reads few cache lines
	openTime       time.Time
	clients        []*client
	pool           *pipeline.Pool
	encoders       sync.Pool
	compressor     kgo.Compressor // nil unless config.UsesZstd

	brokerMutex sync.Mutex
	addresses   map[int32]string
	// isMetadataStale asks the background refresh to run.
	isMetadataStale atomic.Bool

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Open connects to a seed and waits until every partition of the topic has a leader.
func Open(ctx context.Context, config Config) (*Driver, error) {
	if len(config.Seeds) == 0 {
		return nil, errors.New("no Kafka address is configured")
	}
	if config.RequestTimeout < 0 || config.MaxMergeCount < 0 || config.Linger < 0 {
		return nil, fmt.Errorf("request timeout %v, merge count %d and linger %v must not be negative",
			config.RequestTimeout, config.MaxMergeCount, config.Linger)
	}
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 2*time.Second)
	config.MaxMergeCount = cmp.Or(config.MaxMergeCount, 64)
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	d := &Driver{config: config, openTime: time.Now(), addresses: map[int32]string{}}
	d.encoders.New = func() any { return new(encoder) }
	err := d.loadTopic(ctx)
	if err == nil && config.UsesZstd {
		d.compressor, err = kgo.DefaultCompressor(kgo.ZstdCompression())
	}
	if err == nil {
		d.pool, err = pipeline.NewPool()
	}
	if err != nil {
		return nil, err
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	d.goroutines.Go(d.refreshMetadata)
	return d, nil
}

// Close ends all connections. Appends without an outcome get none.
func (d *Driver) Close() {
	d.cancel()
	d.goroutines.Wait()
	d.pool.Close()
}

// GetGroupCount implements loadgen.Driver.
func (d *Driver) GetGroupCount() int { return len(d.partitions) }

// retryRequest calls attempt until it succeeds, returns a Kafka error that is not retriable, or timeout passes.
func retryRequest(ctx context.Context, timeout time.Duration, attempt func() error) error {
	isRetriable := func(err error) bool { return !isPermanent(err) }
	err := retry.Policy{Interval: 5 * retryBackoff, Timeout: timeout, IsRetriable: isRetriable}.Run(ctx, attempt)
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
	}
	return err
}

func isPermanent(err error) bool {
	kafkaError, ok := errors.AsType[*kerr.Error](err)
	return ok && !kafkaError.Retriable
}

// Prepare implements loadgen.Driver.
func (d *Driver) Prepare(ctx context.Context, streams []loadgen.Stream) error {
	producerCount, clientCount := 0, 0
	for _, description := range streams {
		producerCount, clientCount = max(producerCount, description.Producer+1), max(clientCount, description.Client+1)
	}
	producers, err := d.initProducers(ctx, producerCount)
	if err != nil {
		return err
	}
	for range clientCount {
		d.clients = append(d.clients, &client{driver: d})
	}
	d.checkTimes = make([]atomic.Int64, len(streams))
	for index, description := range streams {
		producer, p := producers[description.Producer], d.partitions[description.Group]
		s := &stream{partition: p, client: d.clients[description.Client], producerID: producer.ProducerID, epoch: producer.ProducerEpoch}
		s.window, s.waiting = s.windowStorage[:0], s.waitingStorage[:0]
		s.checkTime, d.streams = &d.checkTimes[index], append(d.streams, s)
	}
	d.goroutines.Go(d.sweep)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, s := range d.streams {
		group.Go(func() error {
			return retryRequest(ctx, setupTimeout, func() error {
				connection := s.client.getConnection(s.partition.getLeader().node)
				<-connection.dialed
				return connection.dialError
			})
		})
	}
	return group.Wait()
}

func (d *Driver) initProducers(ctx context.Context, count int) ([]*kmsg.InitProducerIDResponse, error) {
	producers := make([]*kmsg.InitProducerIDResponse, count)
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(setupConcurrency, count) {
		group.Go(func() error {
			caller := newCaller(d)
			defer caller.close()
			for index := worker; index < count; index += setupConcurrency {
				err := retryRequest(ctx, setupTimeout, func() error {
					node := d.partitions[worker%len(d.partitions)].getLeader().node
					response, err := caller.call(ctx, node, kmsg.NewPtrInitProducerIDRequest(), d.config.RequestTimeout)
					if err != nil {
						return err
					}
					producers[index] = response.(*kmsg.InitProducerIDResponse)
					return kerr.ErrorForCode(producers[index].ErrorCode)
				})
				if err != nil {
					return fmt.Errorf("get a producer ID: %w", err)
				}
			}
			return nil
		})
	}
	return producers, group.Wait()
}

// Send implements loadgen.Driver.
func (d *Driver) Send(request *loadgen.Append) {
	s := d.streams[request.Stream]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d.config.Linger > 0 && len(s.waiting) == 0 {
		s.startLinger(d.config.Linger)
	}
	s.waiting = append(s.waiting, request)
	s.sendReadyAppends(time.Now())
}

// sweep drives all timeouts and delayed retries, so that an append needs no timer.
func (d *Driver) sweep() {
	for retry.Sleep(d.lifetime, retryBackoff) {
		now := time.Now()
		elapsed := int64(now.Sub(d.openTime))
		for index, s := range d.streams {
			if checkTime := d.checkTimes[index].Load(); checkTime != 0 && checkTime <= elapsed {
				s.mutex.Lock()
				s.checkTime.Store(0)
				s.checkTimeouts(now)
				s.mutex.Unlock()
			}
		}
	}
}
