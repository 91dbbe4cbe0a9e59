package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/expectedtest"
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
	err = producer.ProduceSync(t.Context(), &kgo.Record{Topic: "monday", Value: []byte("new")}).FirstErr()
	expectedtest.RequireFailure(t, err, "UNKNOWN_SERVER_ERROR")
}
