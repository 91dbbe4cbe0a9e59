// Package natsdriver connects the load generator to NATS JetStream, with one stream per group.
package natsdriver

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
)

const (
	attemptTimeout   = 2 * time.Second
	retryBackoff     = 50 * time.Millisecond
	setupConcurrency = 16
	// maxPendingCount is never reached, because the load generator bounds pending appends itself.
	maxPendingCount = 1 << 30
)

// Driver implements loadgen.Driver for appends of one record. A message ID makes retries idempotent,
// but a retried append may be stored after its successors.
type Driver struct {
	ctx context.Context
	// urls maps server names to client URLs.
	urls          map[string]string
	admin         jetstream.JetStream
	streams       []jetstream.Stream    // by group
	publishers    []jetstream.JetStream // by load generator stream
	lastMessageID atomic.Uint64
}

// GetStreamName returns the name and the subject of a group's stream.
func GetStreamName(group int) string { return "g" + strconv.Itoa(group) }

// Open creates the streams that do not exist yet. All connections end with ctx.
func Open(ctx context.Context, urls map[string]string, groupCount int) (*Driver, error) {
	d := &Driver{ctx: ctx, urls: urls, streams: make([]jetstream.Stream, groupCount)}
	var err error
	if d.admin, err = d.connect(""); err != nil {
		return nil, err
	}
	return d, runConcurrently(groupCount, func(group int) error {
		return repeatUntilSuccess(ctx, func(ctx context.Context) (err error) {
			d.streams[group], err = d.admin.CreateStream(ctx, jetstream.StreamConfig{Name: GetStreamName(group), Replicas: 3})
			return err
		})
	})
}

func runConcurrently(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// repeatUntilSuccess gives up after a minute.
func repeatUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(retryBackoff) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// connect prefers the named server, and fails over to the others.
func (d *Driver) connect(server string) (jetstream.JetStream, error) {
	options := nats.GetDefaultOptions()
	options.Url, options.NoRandomize, options.MaxReconnect, options.ReconnectWait = d.urls[server], true, -1, retryBackoff
	options.AsyncErrorCB = func(*nats.Conn, *nats.Subscription, error) {} // Appends report their own errors.
	for _, url := range d.urls {
		options.Servers = append(options.Servers, url)
	}
	conn, err := options.Connect()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(d.ctx, conn.Close)
	return jetstream.New(conn, jetstream.WithPublishAsyncMaxPending(maxPendingCount), jetstream.WithPublishAsyncTimeout(attemptTimeout))
}

// GetGroupCount implements loadgen.Driver.
func (d *Driver) GetGroupCount() int { return len(d.streams) }

// Prepare implements loadgen.Driver. A client connects to the leader of its first stream, which saves a hop.
func (d *Driver) Prepare(_ context.Context, streams []loadgen.Stream) error {
	clients := map[int]jetstream.JetStream{}
	for _, stream := range streams {
		if clients[stream.Client] == nil {
			var err error
			if clients[stream.Client], err = d.connect(d.streams[stream.Group].CachedInfo().Cluster.Leader); err != nil {
				return err
			}
		}
		d.publishers = append(d.publishers, clients[stream.Client])
	}
	return nil
}

// Send implements loadgen.Driver.
func (d *Driver) Send(request *loadgen.Append) {
	messageID := jetstream.WithMsgID(strconv.FormatUint(d.lastMessageID.Add(1), 36))
	publish := func() (jetstream.PubAckFuture, error) {
		return d.publishers[request.Stream].PublishAsync(GetStreamName(request.Group), request.Records[0].Value, messageID, jetstream.WithRetryAttempts(0))
	}
	future, err := publish()
	go func() {
		for ; ; future, err = publish() {
			if err == nil {
				select {
				case acknowledgement := <-future.Ok():
					request.Acknowledge(int64(acknowledgement.Sequence))
					return
				case err = <-future.Err():
				case <-d.ctx.Done():
				}
			}
			if time.Now().After(request.Deadline) || d.ctx.Err() != nil {
				request.Fail(loadgen.Uncertain)
				return
			}
			request.CountRetry(err.Error(), false)
			time.Sleep(retryBackoff)
		}
	}()
}

// GetEndOffsets implements loadgen.Driver.
func (d *Driver) GetEndOffsets(ctx context.Context) ([]int64, error) {
	offsets := make([]int64, len(d.streams))
	return offsets, runConcurrently(len(d.streams), func(group int) error {
		return repeatUntilSuccess(ctx, func(ctx context.Context) error {
			info, err := d.streams[group].Info(ctx)
			if err == nil {
				offsets[group] = int64(info.State.LastSeq) + 1
			}
			return err
		})
	})
}

// Read implements loadgen.Driver with one ordered consumer per group.
func (d *Driver) Read(ctx context.Context, positions map[int]int64, visit loadgen.Visitor) error {
	var readers sync.WaitGroup
	errs := make([]error, len(d.streams))
	for group, position := range positions {
		readers.Go(func() { errs[group] = d.readGroup(ctx, group, position, visit) })
	}
	readers.Wait()
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The end of ctx is the normal end of a read.
	}
	return errors.Join(errs...)
}

func (d *Driver) readGroup(ctx context.Context, group int, position int64, visit loadgen.Visitor) error {
	// One connection for all groups would make the server drop it as a slow consumer.
	client, err := d.connect(d.streams[group].CachedInfo().Cluster.Leader)
	if err != nil {
		return err
	}
	defer client.Conn().Close()
	var messages jetstream.MessagesContext
	err = repeatUntilSuccess(ctx, func(ctx context.Context) error {
		consumer, err := client.OrderedConsumer(ctx, GetStreamName(group), jetstream.OrderedConsumerConfig{
			DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: uint64(max(position, 1)),
		})
		if err == nil {
			messages, err = consumer.Messages()
		}
		return err
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, messages.Stop)()
	for {
		message, err := messages.Next()
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err != nil {
			return err
		}
		visit(group, int64(metadata.Sequence.Stream), loadgen.Record{Value: message.Data()})
	}
}
