//go:build external

package clients_test

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/stretchr/testify/require"

	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// startProducer starts a producer with extra settings. The result stops it and waits for its sends.
type startProducer func(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger, settings ...string) (finish func())

// startConsumer starts a member of the ledger's consumer group. The result makes it commit and leave.
type startConsumer func(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger) (finish func())

var rateArgument, keyCountArgument = strconv.Itoa(history.RecordsPerSecond), strconv.Itoa(history.KeyCount)

func TestClientsLoseAndDuplicateNothingAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	clients := []struct {
		name                           string
		startProducer                  startProducer
		startConsumer                  startConsumer
		finishProducer, finishConsumer func()
	}{
		{name: "java", startProducer: startJavaProducer, startConsumer: startJavaConsumer},
		{name: "python", startProducer: startPythonProducer, startConsumer: startPythonConsumer},
		{name: "kcat", startProducer: startKcatProducer, startConsumer: startKcatConsumer},
		{name: "sarama", startProducer: startSaramaProducer, startConsumer: startSaramaConsumer},
	}
	var ledgers []*history.Ledger
	for index := range clients {
		client := &clients[index]
		ledger := history.NewLedger(cluster, client.name)
		ledgers = append(ledgers, ledger)
		client.finishProducer, client.finishConsumer = client.startProducer(t, cluster, ledger), client.startConsumer(t, cluster, ledger)
	}
	history.RunFaults(t, cluster, ledgers...)
	for index, client := range clients {
		client.finishProducer()
		ledgers[index].RequireExactlyOnce(t, cluster)
		history.WaitForCommittedOffsets(cluster, ledgers[index])
		client.finishConsumer()
	}
}

func startJavaProducer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger, settings ...string) func() {
	// The tool sets retries to 0; this restores the library's default.
	settings = append(settings, "retries=2147483647")
	return startProcess(t, newJavaCommand("org.apache.kafka.tools.VerifiableProducer", "--bootstrap-server", getBootstrap(cluster),
		"--topic", ledger.Name, "--throughput", rateArgument, "--repeating-keys", keyCountArgument,
		"--command-config", writeFile(t, settings...)), ledger).terminate
}

func startJavaConsumer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger) func() {
	return startProcess(t, newJavaCommand("org.apache.kafka.tools.VerifiableConsumer", "--bootstrap-server", getBootstrap(cluster),
		"--topic", ledger.Name, "--group-id", ledger.Name, "--reset-policy", "earliest", "--verbose", "--enable-autocommit"), ledger).terminate
}

func newPythonCommand(cluster *testcluster.Cluster, mode, topic string, settings ...string) *exec.Cmd {
	return exec.Command(cacheDirectory+"/python/bin/python",
		append([]string{"verifiable_client.py", mode, topic, rateArgument, keyCountArgument, "bootstrap.servers=" + getBootstrap(cluster)}, settings...)...)
}

func startPythonProducer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger, settings ...string) func() {
	return startProcess(t, newPythonCommand(cluster, "produce", ledger.Name, append(settings, "enable.idempotence=true")...), ledger).terminate
}

func startPythonConsumer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger) func() {
	return startProcess(t, newPythonCommand(cluster, "consume", ledger.Name, "partition.assignment.strategy=cooperative-sticky"), ledger).terminate
}

func newKcatCommand(cluster *testcluster.Cluster, settings []string, arguments ...string) *exec.Cmd {
	common := []string{"-b", getBootstrap(cluster)}
	for _, setting := range settings {
		common = append(common, "-X", setting)
	}
	return exec.Command("kcat", append(common, arguments...)...)
}

// kcat reports deliveries only through its exit code. -E keeps it running when a connection fails.
func startKcatProducer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger, settings ...string) func() {
	p := startProcess(t, newKcatCommand(cluster, append(settings, "enable.idempotence=true"), "-P", "-E", "-K:", "-z", "lz4", "-t", ledger.Name), nil)
	stop := history.StartSending(t, func(key string, value int) {
		if _, err := fmt.Fprintf(p.stdin, "%s:%d\n", key, value); err != nil {
			ledger.AddFailure("input of %d: %v", value, err)
		}
	})
	return func() {
		sentCount := stop()
		p.stdin.Close()
		p.waitForExit()
		require.True(t, p.command.ProcessState.Success())
		for value := range sentCount {
			ledger.AddAcknowledged(value, nil)
		}
	}
}

func startKcatConsumer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger) func() {
	return startProcess(t, newKcatCommand(cluster, []string{"auto.offset.reset=earliest"}, "-E", "-u", "-q",
		"-f", `{"name":"record_data","value":"%s","partition":%p,"offset":%o}\n`, "-G", ledger.Name, ledger.Name), ledger).terminate
}

// newSaramaConfig has the settings that docs/clients.md prescribes.
func newSaramaConfig() *sarama.Config {
	config := sarama.NewConfig()
	config.Net.MaxOpenRequests, config.Metadata.Retry.Max = 1, 480
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Producer.Retry.Max = true, sarama.WaitForAll, 1200
	config.Producer.Return.Successes = true
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	return config
}

func startSaramaProducer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger, _ ...string) func() {
	producer, err := sarama.NewAsyncProducer(cluster.GetKafkaAddresses(), newSaramaConfig())
	require.NoError(t, err)
	var readers sync.WaitGroup
	var outcomeCount atomic.Int64
	readers.Go(func() {
		for message := range producer.Successes() {
			ledger.AddAcknowledged(message.Metadata.(int), &history.Position{Partition: message.Partition, Offset: message.Offset})
			outcomeCount.Add(1)
		}
	})
	readers.Go(func() {
		for failure := range producer.Errors() {
			ledger.AddFailedSend(failure.Msg.Metadata.(int), failure.Err.Error())
			outcomeCount.Add(1)
		}
	})
	stop := history.StartSending(t, func(key string, value int) {
		producer.Input() <- &sarama.ProducerMessage{
			Topic: ledger.Name, Key: sarama.StringEncoder(key), Value: sarama.StringEncoder(strconv.Itoa(value)), Metadata: value,
		}
	})
	return func() {
		sentCount := int64(stop())
		// Closing fails a batch that is being retried.
		cluster.WaitUntil("every send of sarama has an outcome", func(context.Context) error {
			if count := outcomeCount.Load(); count < sentCount {
				return fmt.Errorf("%d of %d have one", count, sentCount)
			}
			return nil
		})
		producer.AsyncClose()
		readers.Wait()
	}
}

type saramaHandler struct{ ledger *history.Ledger }

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		value, _ := strconv.Atoi(string(message.Value)) // a wrong value differs from the log
		h.ledger.AddConsumed(value, history.Position{Partition: message.Partition, Offset: message.Offset})
		session.MarkMessage(message, "")
	}
	return nil
}

func startSaramaConsumer(t testing.TB, cluster *testcluster.Cluster, ledger *history.Ledger) func() {
	client, err := sarama.NewClient(cluster.GetKafkaAddresses(), newSaramaConfig())
	require.NoError(t, err)
	group, err := sarama.NewConsumerGroupFromClient(ledger.Name, client)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var member sync.WaitGroup
	member.Go(func() {
		// Consume returns at every rebalance, and with an error when the coordinator is lost.
		for ctx.Err() == nil {
			if group.Consume(ctx, []string{ledger.Name}, saramaHandler{ledger}) != nil {
				time.Sleep(100 * time.Millisecond)
			}
		}
	})
	return func() {
		cancel()
		member.Wait()
		// Close sends LeaveGroup once, to the coordinator that the client knew last.
		require.NoError(t, client.RefreshCoordinator(ledger.Name))
		require.NoError(t, group.Close())
		require.NoError(t, client.Close())
	}
}
