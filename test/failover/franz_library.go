package main

import (
	"context"
	"crypto/tls"
	"log"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

type franzLibrary struct {
	ctx         context.Context
	options     []kgo.Opt
	logsClients bool
}

func newFranzLibrary(ctx context.Context, c *cluster, options ...kgo.Opt) *franzLibrary {
	options = append(options, kgo.SeedBrokers(c.listBrokers()...), kgo.WithContext(ctx))
	if c.tlsConfig != nil {
		options = append(options, kgo.SASL(plain.Auth{User: userName, Pass: password}.AsMechanism()))
	}
	return &franzLibrary{ctx: ctx, options: options}
}

func startFranz(ctx context.Context, c *cluster) (library, error) {
	l := newFranzLibrary(ctx, c, kgo.DialTLSConfig(c.tlsConfig))
	l.logsClients = c.logsClients
	return l, nil
}

// newInformedLibrary returns clients that retry quickly and lose their connections to a node as soon as it goes
// silent. They feed the consumers, whose wait must not include that of a producer, and read the logs back.
func newInformedLibrary(ctx context.Context, c *cluster) *franzLibrary {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		isAffected := slices.ContainsFunc(c.affectedHosts, func(host int) bool { return c.getBroker(host) == address })
		if isAffected && c.silence.Err() != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if isAffected {
			context.AfterFunc(c.silence, func() { conn.Close() })
		}
		if c.tlsConfig == nil {
			return conn, nil
		}
		config := c.tlsConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // it has been dialed
		return tls.Client(conn, config), nil
	}
	const retryInterval = 10 * time.Millisecond
	return newFranzLibrary(ctx, c, kgo.Dialer(dial), kgo.ProducerLinger(0), kgo.AlwaysRetryEOF(), kgo.UnknownTopicRetries(-1),
		kgo.MetadataMinAge(retryInterval), kgo.RetryBackoffFn(func(int) time.Duration { return retryInterval }))
}

func (l *franzLibrary) openClient(name string, options ...kgo.Opt) (*kgo.Client, error) {
	if l.logsClients {
		getPrefix := func() string { return time.Now().Format("15:04:05.000 ") + name + " " }
		options = append(options, kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, getPrefix)))
	}
	opened, err := kgo.NewClient(slices.Concat(l.options, options, []kgo.Opt{kgo.ClientID(name)})...)
	if err == nil {
		context.AfterFunc(l.ctx, opened.Close)
	}
	return opened, err
}

func (l *franzLibrary) startProducer(c *client) (sendFunc, error) {
	options := []kgo.Opt{kgo.RecordPartitioner(kgo.ManualPartitioner())}
	if !c.isIdempotent {
		options = append(options, kgo.DisableIdempotentWrite())
	}
	producer, err := l.openClient(c.name, options...)
	handleResult := func(r *kgo.Record, err error) {
		if err == nil {
			c.addOutcome(string(r.Value), max(r.Offset, unknownOffset))
		} else if l.ctx.Err() == nil {
			log.Printf("%s: %v", r.Value, err)
			c.addOutcome(string(r.Value), failedOffset)
		}
	}
	return func(partition int32, value string) {
		producer.Produce(l.ctx, &kgo.Record{Topic: c.topic.name, Partition: partition, Value: []byte(value)}, handleResult)
	}, err
}

func (l *franzLibrary) startConsumer(c *client) error {
	consumer, err := l.openClient(c.name, kgo.ConsumerGroup(c.name), kgo.ConsumeTopics(c.topic.name))
	if err != nil {
		return err
	}
	go func() {
		for l.ctx.Err() == nil {
			consumer.PollFetches(l.ctx).EachRecord(func(r *kgo.Record) { c.addOutcome(string(r.Value), r.Offset) })
		}
	}()
	return nil
}
