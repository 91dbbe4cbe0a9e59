//go:build external

package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/test/history"
	"pacelog/test/testcluster"
)

// Each consumer group has a Java and a librdkafka member. In "mixed", the latter is classic.
func TestConsumerProtocolLosesNothingAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var ledgers []*history.Ledger
	var finishProducers, finishConsumers []func()
	for name, protocol := range map[string]string{"modern": "consumer", "mixed": "classic"} {
		ledger := history.NewLedger(cluster, name)
		ledgers, finishProducers = append(ledgers, ledger), append(finishProducers, startPythonProducer(t, cluster, ledger))
		finishConsumers = append(finishConsumers,
			startProcess(t, newPythonCommand(cluster, "consume", name, "group.protocol="+protocol), ledger).terminate,
			startProcess(t, newJavaCommand("org.apache.kafka.tools.VerifiableConsumer", "--bootstrap-server", getBootstrap(cluster), "--topic", name,
				"--group-id", name, "--group-protocol", "consumer", "--reset-policy", "earliest", "--verbose", "--enable-autocommit"), ledger).terminate)
	}
	history.RunFaults(t, cluster, ledgers...)
	for index, ledger := range ledgers {
		finishProducers[index]()
		ledger.RequireExactlyOnce(t, cluster)
		history.WaitForCommittedOffsets(cluster, ledger)
	}
	output, err := newJavaCommand("org.apache.kafka.tools.consumer.group.ConsumerGroupCommand", "--bootstrap-server", getBootstrap(cluster),
		"--describe", "--all-groups", "--state").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `modern .* uniform +Stable +2`, string(output))
	require.Regexp(t, `mixed .* uniform +Stable +2`, string(output))
	for _, finish := range finishConsumers {
		finish()
	}
}
