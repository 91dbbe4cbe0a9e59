package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

func TestRunningProducerWritesToARestoredCopyOfItsTopic(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	producer := cluster.NewKafkaClient(kgo.ProducerLinger(0))
	for index := range 20 { // more than the batches that a group remembers
		require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "shipments", Value: fmt.Append(nil, index)}).FirstErr())
	}
	_, err := kadm.NewClient(producer).DeleteRecords(t.Context(), kadm.Offsets{"shipments": {0: {Topic: "shipments", At: -1}}})
	require.NoError(t, err)
	createBackup(t, cluster, directory)
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	for index := range 25 { // past the sequences of the original
		require.NoError(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "monday", Value: fmt.Append(nil, "record ", index)}).FirstErr())
	}
	require.Equal(t, formatNumberedLines(0, 25), cluster.MustRun("", "consume", "monday"))
}

// The group still remembers each of the original's batches, and the new ones equal them.
func TestRunningProducerRepeatsItsRecordsInARestoredCopy(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{NodeCount: 1}), t.TempDir()
	cluster.CreateTopic(api.CreateTopicRequest{Name: "shipments", GroupCount: 1})
	producer, timestamp := cluster.NewKafkaClient(kgo.ProducerLinger(0)), time.Now()
	produceRecords := func(topic string) {
		for index := range 3 {
			record := &kgo.Record{Topic: topic, Value: fmt.Append(nil, "record ", index), Timestamp: timestamp}
			require.NoError(t, producer.ProduceSync(t.Context(), record).FirstErr())
		}
	}
	produceRecords("shipments")
	createBackup(t, cluster, directory)
	restoreBackup(cluster, directory, "--topic", "shipments", "--as", "monday")
	produceRecords("monday")
	require.Equal(t, formatNumberedLines(0, 3)+formatNumberedLines(0, 3), cluster.MustRun("", "consume", "monday"))
}
