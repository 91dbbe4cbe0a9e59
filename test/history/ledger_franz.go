package history

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/test/testcluster"
)

// StartSending calls send with 0, 1, 2 and so on at RecordsPerSecond. The result stops it and returns the count.
func StartSending(t testing.TB, send func(key string, value int)) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	done, sentCount := make(chan struct{}), 0
	go func() {
		defer close(done)
		ticker := time.NewTicker(time.Second / RecordsPerSecond)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			send(strconv.Itoa(sentCount%KeyCount), sentCount)
			sentCount++
		}
	}()
	return func() int {
		cancel()
		<-done
		return sentCount
	}
}

func newFranzClient(t testing.TB, cluster *testcluster.Cluster, options []kgo.Opt) *kgo.Client {
	// testcluster's own clients shorten the metadata interval; these keep the library's defaults.
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(cluster.GetKafkaAddresses()...))...)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// StartFranzProducer starts a franz-go producer. The result stops it and waits for its outstanding sends.
func StartFranzProducer(t testing.TB, cluster *testcluster.Cluster, ledger *Ledger, options ...kgo.Opt) (finish func()) {
	client := newFranzClient(t, cluster, options)
	stop := StartSending(t, func(key string, value int) {
		record := &kgo.Record{Topic: ledger.Name, Key: []byte(key), Value: []byte(strconv.Itoa(value))}
		client.Produce(t.Context(), record, func(record *kgo.Record, err error) {
			if err != nil {
				ledger.AddFailedSend(value, err.Error())
			} else {
				ledger.AddAcknowledged(value, &Position{record.Partition, record.Offset})
			}
		})
	})
	return func() {
		stop()
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		require.NoError(t, client.Flush(ctx))
	}
}

// StartFranzConsumer starts a franz-go member of the ledger's consumer group, which runs until it is closed.
func StartFranzConsumer(t testing.TB, cluster *testcluster.Cluster, ledger *Ledger, options ...kgo.Opt) *kgo.Client {
	client := newFranzClient(t, cluster, append(options, kgo.ConsumerGroup(ledger.Name), kgo.ConsumeTopics(ledger.Name)))
	go func() {
		for {
			fetches := client.PollFetches(context.Background())
			if fetches.IsClientClosed() {
				return
			}
			fetches.EachError(func(_ string, partition int32, err error) {
				// A lost session is a notification; the client rejoins by itself.
				if !errors.As(err, new(*kgo.ErrGroupSession)) {
					ledger.AddFailure("fetch of partition %d: %v", partition, err)
				}
			})
			for record := range fetches.RecordsAll() {
				value, _ := strconv.Atoi(string(record.Value)) // a wrong value differs from the log
				ledger.AddConsumed(value, Position{record.Partition, record.Offset})
			}
		}
	}()
	return client
}
