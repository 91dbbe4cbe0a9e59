package test

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// findKey returns a key that the Java client and librdkafka map to the given partitions for 1, 2, ... partitions.
func findKey(prefix string, javaIndexes, librdkafkaIndexes []int) string {
	for number := 0; ; number++ {
		key := fmt.Append(nil, prefix, "-", number)
		var java, librdkafka []int
		for groupCount := 1; groupCount <= len(javaIndexes); groupCount++ {
			java = append(java, kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, groupCount))
			librdkafka = append(librdkafka, int(crc32.ChecksumIEEE(key))%groupCount)
		}
		if slices.Equal(java, javaIndexes) && slices.Equal(librdkafka, librdkafkaIndexes) {
			return string(key)
		}
	}
}

func TestGetReturnsNoReplacedValueOfAGrownTopic(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	cluster.MustRun("", "topic", "create", "shipments", "--policy=compact", "--groups=1", "--set=delete.retention.ms=0")
	timestamp := time.Now().Add(-time.Minute)
	produceValue := func(key string, partition int32, value []byte) {
		timestamp = timestamp.Add(time.Millisecond)
		record := &kgo.Record{Topic: "shipments", Key: []byte(key), Value: value, Partition: partition, Timestamp: timestamp}
		require.NoError(t, cluster.NewKafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(t.Context(), record).FirstErr())
	}
	growTopic := func(groupCount int) {
		cluster.MustRun("", "topic", "alter", "shipments", "--groups", fmt.Sprint(groupCount), "--force")
		cluster.WaitUntilHealthy()
	}
	assertValue := func(key, expected string, flags ...string) {
		t.Helper()
		result := cluster.Run("", append([]string{"get", "shipments", key}, flags...)...)
		assert.Equal(t, expected+"\n", result.Stdout, "key %s: %s", key, result.Stderr)
	}
	assertRefusal := func(key string) {
		t.Helper()
		result := cluster.Run("", "get", "shipments", key)
		assert.Contains(t, result.Stderr, "may have its newest record in", "key %s has the value %q", key, result.Stdout)
	}
	deletedKey, librdkafkaKey := findKey("deleted", []int{0, 1, 1}, []int{0, 0, 0}), findKey("librdkafka", []int{0, 0}, []int{0, 1})
	returningKey, lateKey := findKey("returning", []int{0, 1, 0}, []int{0, 0, 0}), findKey("late", []int{0, 1}, []int{0, 0})
	mixedKey, unmovedKey := findKey("mixed", []int{0, 1, 1}, []int{0, 0, 2}), findKey("unmoved", []int{0, 0, 0}, []int{0, 0, 0})
	for _, key := range []string{deletedKey, librdkafkaKey, returningKey, unmovedKey} {
		produceValue(key, 0, []byte("before"))
	}

	growTopic(2)
	assertValue(deletedKey, "before")
	for _, key := range []string{librdkafkaKey, returningKey, lateKey} {
		produceValue(key, 1, []byte("after"))
		assertValue(key, "after")
	}
	produceValue(lateKey, 0, []byte("from a producer with outdated metadata"))
	assertRefusal(lateKey)
	produceValue(deletedKey, 1, nil)
	produceValue(lateKey, 1, []byte("last"))
	assertValue(lateKey, "last")

	growTopic(3)
	assertRefusal(returningKey)
	assertValue(returningKey, "after", "--group=1")
	produceValue(mixedKey, 1, []byte("murmur2"))
	produceValue(mixedKey, 2, []byte("crc32"))
	assertRefusal(mixedKey)

	cluster.WaitUntil("the tombstone is purged", func(ctx context.Context) error {
		cluster.MustRun("", "topic", "compact", "shipments", "--retain=0", "--force")
		page, err := cluster.GetClient().ReadRecords(ctx, "shipments", 1, url.Values{"offset": {"0"}, "encoding": {"base64"}})
		if err == nil && slices.ContainsFunc(page.Records, func(record api.Record) bool { return string(record.Key) == deletedKey }) {
			return fmt.Errorf("partition 1 has key %s", deletedKey)
		}
		return err
	})
	cluster.Restart(1) // The index still has the tombstone's offset.
	assertRefusal(deletedKey)
	assertValue(unmovedKey, "before")
}
