//go:build external

package clients_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/test/testcluster"
)

func TestKafkaTools(t *testing.T) {
	t.Parallel()
	// With one node, each command sees the previous one's change. Kafka's brokers lag behind theirs too.
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	run := func(class, arguments string) testcluster.Result {
		return runCommand(t, newJavaCommand(class, append(strings.Fields(arguments), "--bootstrap-server", getBootstrap(cluster))...), "")
	}
	const (
		topics  = "org.apache.kafka.tools.TopicCommand"
		configs = "org.apache.kafka.tools.ConfigCommand"
		groups  = "org.apache.kafka.tools.consumer.group.ConsumerGroupCommand"
	)
	truncation := writeFile(t, `{"version":1,"partitions":[{"topic":"tools","partition":3,"offset":-1}]}`)
	for _, step := range []struct {
		class, arguments, expectedPattern string
		isRefused                         bool
	}{
		{topics, "--create --topic tools --partitions 2 --config retention.ms=3600000", `Created topic tools`, false},
		{topics, "--create --topic other --config unclean.leader.election.enable=true", `loses acknowledged records`, true},
		{topics, "--alter --topic tools --partitions 4", ``, false},
		{topics, "--describe --topic tools", `(?s)PartitionCount: 4.*retention.ms=3600000.*Partition: 3\s+Leader: 1\s+Replicas: 1\s+Isr: 1`, false},
		{configs, "--alter --topic tools --add-config retention.bytes=1000000000 --delete-config retention.ms", `Completed`, false},
		{configs, "--describe --topic tools", `are:\s+retention.bytes=1000000000 [^\n]*\s*$`, false},
		{configs, "--describe --all --broker 1", `auto.create.topics.enable=false`, false},
		{"org.apache.kafka.tools.ProducerPerformance", "--topic tools --num-records 5000 --record-size 1000 --throughput -1", `5000 records sent`, false},
		{"org.apache.kafka.tools.consumer.ConsoleConsumer", "--topic tools --group readers --from-beginning --max-messages 5000", `total of 5000 messages`, false},
		{"org.apache.kafka.tools.LogDirsCommand", "--describe --topic-list tools", `"partition":"tools-3"`, false},
		{groups, "--list --state", `readers\s+Empty`, false},
		{groups, "--describe --group readers", `readers\s+tools\s+3\s+\d+\s+\d+\s+0\s`, false},
		{groups, "--reset-offsets --group readers --topic tools --to-earliest --execute", `readers\s+tools\s+0\s+0`, false},
		{groups, "--delete-offsets --group readers --topic tools:0", `Successful`, false},
		{groups, "--delete --group readers", `was successful`, false},
		{"org.apache.kafka.tools.DeleteRecordsCommand", "--offset-json-file " + truncation, `tools-3\s+low_watermark: \d+`, false},
		{"org.apache.kafka.tools.ProducerPerformance", "--topic tools --num-records 1 --record-size 1 --throughput -1 --transactional-id t", `1 records sent`, false},
		{topics, "--delete --topic tools", ``, false},
		{topics, "--list", `^__consumer_offsets\s+__transaction_state\s*$`, false},
	} {
		result := run(step.class, step.arguments)
		output := result.Stdout + result.Stderr
		require.Equal(t, step.isRefused, result.ExitCode != 0, "%s\n%s", step.arguments, output)
		require.Regexp(t, step.expectedPattern, output, step.arguments)
	}
}
