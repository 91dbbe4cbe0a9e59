//go:build external

package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/IBM/sarama"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/test/testcluster"
)

// listCommittedValues returns a topic's values, sorted.
func listCommittedValues(cluster *testcluster.Cluster, topic string) []string {
	return slices.Sorted(slices.Values(strings.Fields(cluster.MustRun("", "consume", topic))))
}

func waitForCommittedValues(cluster *testcluster.Cluster, topic string, expected []string) {
	cluster.WaitUntil(topic+" has exactly the expected values", func(context.Context) error {
		if values := listCommittedValues(cluster, topic); !slices.Equal(expected, values) {
			return fmt.Errorf("it has %d values, expected %d", len(values), len(expected))
		}
		return nil
	})
}

// Each copier commits its input's offsets in its transactions, and rewinds to them after an abort.
func TestTransactionalCopiersCopyEachRecordOnce(t *testing.T) {
	t.Parallel()
	const recordCount = 200
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "input", GroupCount: 1})
	var input strings.Builder
	for number := range recordCount {
		fmt.Fprintln(&input, number)
	}
	cluster.MustRun(input.String(), "produce", "input")
	for topic, command := range map[string]*exec.Cmd{
		"librdkafka": exec.Command(cacheDirectory+"/python/bin/python", "transactional_copier.py", getBootstrap(cluster), "input", "librdkafka", strconv.Itoa(recordCount)),
		"java": newJavaCommand("org.apache.kafka.tools.TransactionalMessageCopier", "--broker-list", getBootstrap(cluster), "--input-topic", "input",
			"--input-partition", "0", "--output-topic", "java", "--transactional-id", "java", "--consumer-group", "java", "--transaction-size", "10", "--enable-random-aborts"),
	} {
		cluster.CreateTopic(api.CreateTopicRequest{Name: topic, GroupCount: 3})
		mustRun(t, command, "")
		waitForCommittedValues(cluster, topic, listCommittedValues(cluster, "input"))
	}
}

func TestKcatAndSaramaCommitAndAbort(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	config := sarama.NewConfig()
	config.Producer.Transaction.ID, config.Producer.Idempotent, config.Producer.Return.Successes = "sarama", true, true
	config.Producer.RequiredAcks, config.Net.MaxOpenRequests = sarama.WaitForAll, 1
	producer, err := sarama.NewSyncProducer(cluster.GetKafkaAddresses(), config)
	require.NoError(t, err)
	defer producer.Close()
	for value, end := range map[string]func() error{"sarama": producer.CommitTxn, "aborted": producer.AbortTxn} {
		require.NoError(t, producer.BeginTxn())
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "events", Value: sarama.StringEncoder(value)})
		require.NoError(t, err)
		require.NoError(t, end())
	}
	mustRun(t, newKcatCommand(cluster, []string{"transactional.id=kcat"}, "-P", "-t", "events"), "kcat\n")
	waitForCommittedValues(cluster, "events", []string{"kcat", "sarama"})
	require.Equal(t, "sarama\nkcat\n", mustRun(t, newKcatCommand(cluster, nil, "-C", "-t", "events", "-e", "-q"), ""))
}

func TestKafkaTransactionsTool(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t)
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events"})
	client := cluster.NewKafkaClient(kgo.TransactionalID("billing"), kgo.TransactionTimeout(testcluster.Timeout))
	require.NoError(t, client.BeginTransaction())
	require.NoError(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "events"}).FirstErr())
	const tool = "TransactionsCommand"
	runToolSteps(t, cluster, []toolStep{
		{tool, "list", `billing\s+1\s+\d+\s+Ongoing`, false},
		{tool, "describe-producers --topic events --partition 0", `\d+\s+0\s+-1\s+0\s+\d+\s+0`, false},
		{tool, "find-hanging --broker-id 1 --max-transaction-timeout 0", `Duration\(min\)\s*$`, false},
		{tool, "abort --topic events --partition 0 --start-offset 0", ``, false},
		{tool, "describe --transactional-id billing", `billing\s+\d+\s+1\s+CompleteAbort`, false},
	})
}
