package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// newChurnRecord returns the record at offset. The keys in use shift, so that many keep a tombstone as their last record.
func newChurnRecord(offset int64) *kgo.Record {
	random := rand.New(rand.NewPCG(uint64(offset), 0))
	record := &kgo.Record{Key: fmt.Append(nil, offset/20+random.Int64N(100))}
	if random.IntN(3) > 0 || offset%100 == 99 { // the log never ends with a tombstone
		record.Value = fmt.Append(nil, offset)
	}
	return record
}

// Compaction, purges, retention and evictions run throughout, and every other backup is killed.
func TestBackupsDuringCompactionRestoreExactState(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 60 backups")
	}
	t.Parallel()
	source, directory := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	source.MustRun("", "cluster", "config", "producers.max.per.group=2")
	source.CreateTopic(api.CreateTopicRequest{Name: "state", Config: map[string]string{"cleanup.policy": "compact", "delete.retention.ms": "0"}})
	source.CreateTopic(api.CreateTopicRequest{Name: "events", Config: map[string]string{"cleanup.policy": "delete", "retention.bytes": "100000"}})
	var producers []*kgo.Client
	for range 8 {
		producers = append(producers, source.NewKafkaClient(kgo.ManualFlushing()))
	}
	appendBatch := func(start int64) {
		producer := producers[start/100%8]
		for offset := start; offset < start+100; offset++ {
			for _, topic := range []string{"state", "events"} {
				record := newChurnRecord(offset)
				record.Topic = topic
				producer.Produce(context.Background(), record, func(_ *kgo.Record, err error) { assert.NoError(t, err) })
			}
		}
		assert.NoError(t, producer.Flush(t.Context()))
	}
	appendBatch(0)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for start := int64(100); ctx.Err() == nil; start += 100 {
			if appendBatch(start); start%5000 == 0 {
				_, _ = source.GetNodeClient(1).CompactTopic(ctx, "state", api.CompactRequest{}) // fails during an election
			}
		}
	})
	for round := range 30 {
		killed := source.NewCommand("backup", "create", directory)
		require.NoError(t, killed.Start())
		time.Sleep(time.Duration(round) * 5 * time.Millisecond)
		_ = killed.Process.Kill() // it may have ended
		_ = killed.Wait()
		if round > 0 {
			source.MustRun("", "backup", "verify", directory)
		}
		createBackup(t, source, directory)
	}
	stopLoad()

	target := testcluster.Start(t, testcluster.Options{})
	restoreBackup(target, directory, "--set", "retention.bytes=-1", "--set", "delete.retention.ms=86400000")
	for _, topic := range []string{"state", "events"} {
		ends := getLogEnds(target, topic)
		records, latestOffsets := readRecordsUntil(t, target, topic, ends), map[string]int64{}
		for offset := ends[0] - 1; offset >= 0; offset-- {
			expected := newChurnRecord(offset)
			latest := max(latestOffsets[string(expected.Key)], offset)
			latestOffsets[string(expected.Key)] = latest
			if actual, isPresent := records[[2]int64{0, offset}]; isPresent {
				require.True(t, strings.HasPrefix(actual, fmt.Sprintf("%s %s ", expected.Key, expected.Value)), "offset %d", offset)
				require.NotEmpty(t, records[[2]int64{0, latest}], "offset %d outlives the record that replaced it", offset)
			} else if topic == "state" {
				require.True(t, offset < latest || expected.Value == nil, "offset %d is lost", offset)
			} else {
				require.Less(t, offset, ends[0]-int64(len(records)), "the log has a hole")
			}
		}
	}
	target.RequireEqualReplicas()
}
