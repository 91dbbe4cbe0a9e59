//go:build external

package clients_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

// toolStep is one run of a class in org.apache.kafka.tools.
type toolStep struct {
	class, arguments, expectedPattern string
	isRefused                         bool
}

func runTool(t *testing.T, cluster *testcluster.Cluster, class, arguments string) (output string, isRefused bool) {
	words := append([]string{"--bootstrap-server", getBootstrap(cluster)}, strings.Fields(arguments)...)
	result := runCommand(t, newJavaCommand("org.apache.kafka.tools."+class, words...), "")
	return result.Stdout + result.Stderr, result.ExitCode != 0
}

func runToolSteps(t *testing.T, cluster *testcluster.Cluster, steps []toolStep) {
	for _, step := range steps {
		output, isRefused := runTool(t, cluster, step.class, step.arguments)
		require.Equal(t, step.isRefused, isRefused, "%s\n%s", step.arguments, output)
		require.Regexp(t, step.expectedPattern, output, step.arguments)
	}
}

func TestKafkaSecurityTools(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, RackCount: 1})
	runToolSteps(t, cluster, []toolStep{
		{"AclCommand", "--add --allow-principal User:billing --producer --consumer --idempotent --topic ship --group invoicing --transactional-id t", `Adding ACLs`, false},
		{"AclCommand", "--add --deny-principal User:* --operation Read --topic sh --resource-pattern-type prefixed", `Adding ACLs`, false},
		{"AclCommand", "--add --allow-principal User:billing --allow-host 192.0.2.1 --topic ship", `give the host \*`, true},
		{"AclCommand", "--list --topic ship --resource-pattern-type match", `(?s)name=sh, patternType=PREFIXED.*User:\*, host=\*, operation=READ, permissionType=DENY`, false},
		{"AclCommand", "--remove --force --allow-principal User:billing --operation Write --topic ship", ``, false},
		{"ConfigCommand", "--alter --user billing --add-config SCRAM-SHA-512=[iterations=8192,password=secret]", `Completed`, false},
		{"ConfigCommand", "--describe --user billing", `SCRAM-SHA-512=iterations=8192`, false},
		{"ConfigCommand", "--alter --user billing --client-defaults --add-config producer_byte_rate=1024,consumer_byte_rate=2048", `Completed`, false},
		{"ConfigCommand", "--alter --user billing --client-defaults --delete-config consumer_byte_rate", `Completed`, false},
		{"ConfigCommand", "--describe --entity-type users --entity-type clients", `user-principal 'billing', the default client-id are producer_byte_rate=1024.0\n`, false},
		{"FeatureCommand", "describe", `pacelog.version\s+SupportedMinVersion: 4\s+SupportedMaxVersion: 6\s+FinalizedVersionLevel: 6`, false},
		{"FeatureCommand", "downgrade --feature pacelog.version=4", `can only rise`, true},
	})
	acls := cluster.MustRun("", "acl", "list")
	require.Regexp(t, `billing +produce +transactional-id +literal +"t" +allow`, acls)
	require.NotRegexp(t, `billing +produce +topic`, acls)
}

func TestKafkaPlacementTools(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 4})
	const reassign = "reassign.ReassignPartitionsCommand"
	writePlan := func(replicas string) string {
		return " --reassignment-json-file " + writeFile(t, `{"version":1,"partitions":[{"topic":"pinned","partition":0,"replicas":[`+replicas+`]}]}`)
	}
	runToolSteps(t, cluster, []toolStep{
		{"TopicCommand", "--create --topic pinned --replica-assignment 2:3:1", `Created topic`, false},
		{"MetadataQuorumCommand", "describe --status", `(?s)LeaderId:\s+[123]\s.*HighWatermark:\s+[1-9].*CurrentObservers:.*"id": [1-4]`, false},
		{reassign, "--execute" + writePlan("1,4,2"), `rack "rack-1" would hold more than 1 of the 3 replicas`, true},
		{reassign, "--execute" + writePlan("2,3,4"), `Successfully started`, false},
	})
	cluster.WaitUntil("the reassignment is complete", func(context.Context) error {
		if output, isRefused := runTool(t, cluster, reassign, "--verify"+writePlan("2,3,4")); isRefused || !strings.Contains(output, "is completed") {
			return errors.New(output)
		}
		return nil
	})
	cluster.MustRun("", "group", "transfer-leader", "pinned:0", "--to", "3", "--force")
	const election = "--election-type preferred --all-topic-partitions"
	runToolSteps(t, cluster, []toolStep{{"LeaderElectionCommand", election, `the leader changed .* ago`, true}})
	cluster.WaitUntil("the preferred leader is elected", func(context.Context) error {
		if output, isRefused := runTool(t, cluster, "LeaderElectionCommand", election); isRefused {
			return errors.New(output)
		}
		return nil
	})
	cluster.WaitUntil("node 2 leads", func(context.Context) error {
		if cluster.WaitForLeader("pinned:0") != ids.Node(2) {
			return errors.New("another node leads")
		}
		return nil
	})
}
