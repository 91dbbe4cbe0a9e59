//go:build external

package clients_test

import (
	"context"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// The second instance has an empty state directory, so its results depend on the changelog topics.
func TestStreamsCountsAndJoinsAcrossLossOfLocalState(t *testing.T) {
	t.Parallel()
	for _, guarantee := range []string{"at_least_once", "exactly_once_v2"} {
		t.Run(guarantee, func(t *testing.T) { checkStreams(t, guarantee) })
	}
}

func checkStreams(t *testing.T, guarantee string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, name := range []string{"lines", "orders", "payments", "results"} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: name, GroupCount: 2})
	}
	client := cluster.NewKafkaClient(kgo.ConsumeTopics("results"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	produce := func(topic, key, value string) {
		require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Key: []byte(key), Value: []byte(value)}).FirstErr())
	}
	results := map[string]string{}
	waitForResults := func(isComplete func() bool) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		for !isComplete() {
			fetches := client.PollFetches(ctx)
			require.NoError(t, fetches.Err(), "the results are %v", results)
			fetches.EachRecord(func(record *kgo.Record) { results[string(record.Key)] = string(record.Value) })
		}
	}
	runInstance := func(expectedWordCount int64, joinedKey string, expected map[string]string) {
		var wordCount atomic.Int64
		instance := startProcessWithOutput(t, newJavaCommand("StreamsApplication", getBootstrap(cluster), t.TempDir(), guarantee), func([]byte) { wordCount.Add(1) })
		cluster.WaitUntil("every word is counted", func(context.Context) error {
			if count := wordCount.Load(); count < expectedWordCount {
				return fmt.Errorf("%d of %d are counted", count, expectedWordCount)
			}
			return nil
		})
		waitForResults(func() bool { return results[joinedKey] != "" })
		instance.terminate() // emits the counts, which are otherwise cached for 30 s
		waitForResults(func() bool { return maps.Equal(expected, results) })
	}

	produce("lines", "1", "red green red")
	produce("orders", "first", "tyres")
	produce("orders", "second", "fuel")
	produce("payments", "first", "card")
	runInstance(3, "first", map[string]string{"red": "2", "green": "1", "first": "tyres+card"})

	produce("lines", "2", "blue red")
	produce("payments", "second", "cash")
	runInstance(2, "second", map[string]string{"red": "3", "green": "1", "blue": "1", "first": "tyres+card", "second": "fuel+cash"})
}
