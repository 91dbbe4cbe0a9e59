package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/test/testcluster"
)

func createKafkaACLs(t *testing.T, admin *kadm.Client, acls *kadm.ACLBuilder) error {
	results, err := admin.CreateACLs(t.Context(), acls)
	require.NoError(t, err)
	return results[0].Err
}

func TestKafkaACLsAndCredentialsGovernBothProtocols(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "telemetry-pii", GroupCount: 1})
	admin, ctx := kadm.NewClient(cluster.NewKafkaClient()), t.Context()
	newClerkClient := func() *kgo.Client {
		return cluster.newUserClient(scram.Auth{User: "clerk", Pass: getTestPassword("clerk")}.AsSha512Mechanism())
	}
	denial := func() *kadm.ACLBuilder {
		return kadm.NewACLs().Deny("User:clerk").DenyHosts("*").Topics("telemetry-pii").ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpWrite)
	}
	require.NoError(t, createKafkaACLs(t, admin,
		kadm.NewACLs().Allow("User:clerk").Topics("tele").ResourcePatternType(kadm.ACLPatternPrefixed).Operations(kadm.OpWrite, kadm.OpCreate)))
	require.NoError(t, createKafkaACLs(t, admin, denial()))
	require.ErrorIs(t, createKafkaACLs(t, admin, denial().DenyHosts("192.0.2.1")), kerr.InvalidRequest)
	require.Regexp(t, `clerk +produce +topic +literal +"telemetry-pii" +deny`, cluster.MustRun("", "acl", "list"))
	require.ErrorIs(t, cluster.produceRecord(newClerkClient(), "telemetry"), kerr.SaslAuthenticationFailed, "the user has no password yet")

	altered, err := admin.AlterUserSCRAMs(ctx, nil, []kadm.UpsertSCRAM{{User: "clerk", Mechanism: kadm.ScramSha512, Iterations: 8192, Password: getTestPassword("clerk")}})
	require.NoError(t, err)
	require.NoError(t, altered.Error())
	described, err := admin.DescribeUserSCRAMs(ctx)
	require.NoError(t, err)
	require.Equal(t, []kadm.CredInfo{{Mechanism: kadm.ScramSha512, Iterations: 8192}}, described["clerk"].CredInfos)
	require.ErrorIs(t, cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("clerk")), "telemetry"), kerr.SaslAuthenticationFailed, "SCRAM-SHA-256")

	clerk, caller := newClerkClient(), cluster.newCaller("clerk")
	require.NoError(t, cluster.produceRecord(clerk, "telemetry"))
	require.ErrorIs(t, cluster.produceRecord(clerk, "telemetry-pii"), kerr.TopicAuthorizationFailed)
	caller.sendUntilAnswered(1, "POST telemetry/records", "v", "")
	caller.sendUntilAnswered(1, "POST telemetry-pii/records", "v", "forbidden")
	_, err = kadm.NewClient(clerk).CreateTopic(ctx, 1, 1, nil, "telephones")
	require.NoError(t, err)
	_, err = kadm.NewClient(clerk).DeleteTopic(ctx, "telephones")
	require.ErrorIs(t, err, kerr.TopicAuthorizationFailed)
	require.ErrorIs(t, createKafkaACLs(t, kadm.NewClient(clerk), denial()), kerr.ClusterAuthorizationFailed)

	deleted, err := admin.DeleteACLs(ctx, denial())
	require.NoError(t, err)
	require.Len(t, deleted[0].Deleted, 1)
	caller.sendUntilAnswered(1, "POST telemetry-pii/records", "v", "")
	altered, err = admin.AlterUserSCRAMs(ctx, []kadm.DeleteSCRAM{{User: "clerk", Mechanism: kadm.ScramSha512}}, nil)
	require.NoError(t, err)
	require.NoError(t, altered.Error())
	cluster.newCaller("clerk").sendUntilAnswered(1, "POST telemetry/records", "v", "unauthenticated")
}

func TestReassignmentMovesEveryReplicaUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 6})
	client, ctx := cluster.NewKafkaClient(), t.Context()
	creation := kmsg.NewPtrCreateTopicsRequest()
	creation.Topics = []kmsg.CreateTopicsRequestTopic{{
		Topic: "pinned", NumPartitions: -1, ReplicationFactor: -1,
		ReplicaAssignment: []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Replicas: []int32{3, 1, 2}}},
	}}
	created, err := creation.RequestWith(ctx, client)
	require.NoError(t, err)
	require.Zero(t, created.Topics[0].ErrorCode)
	reassign := func(nodes ...int32) kadm.AlterPartitionAssignmentsResponse {
		results, err := kadm.NewClient(client).AlterPartitionAssignments(ctx, kadm.AlterPartitionAssignmentsReq{"pinned": {0: nodes}})
		require.NoError(t, err)
		return results["pinned"][0]
	}
	require.Contains(t, reassign(1, 4, 2).ErrMessage, `rack "rack-1" would hold more than 1 of the 3 replicas`)
	require.NoError(t, reassign(5, 6, 4).Err)

	var recordCount int64
	cluster.WaitUntil("the replicas have moved", func(ctx context.Context) error {
		require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "pinned", Value: []byte("v")}).FirstErr())
		recordCount++
		topics, err := kadm.NewClient(client).ListTopics(ctx, "pinned")
		if replicas := topics["pinned"].Partitions[0].Replicas; err == nil && !slices.Equal(replicas, []int32{5, 6, 4}) {
			err = fmt.Errorf("the replicas are %v", replicas)
		}
		return err
	})
	cluster.RequireEqualReplicas()
	group, err := cluster.GetClient().DescribeGroup(ctx, "pinned:0")
	require.NoError(t, err)
	require.Equal(t, []ids.Node{4, 5, 6}, group.Voters)
	require.Equal(t, recordCount, group.LogEnd)
}

func TestTopicIsCreatedAutomaticallyOnlyWithTheSettingAndTheRight(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t, testcluster.Options{NodeCount: 1})
	cluster.createUser("clerk", "produce")
	produce := func() error {
		return cluster.produceRecord(cluster.newUserClient(newSCRAMMechanism("clerk"), kgo.AllowAutoTopicCreation(), kgo.UnknownTopicRetries(0)), "telephones")
	}
	cluster.MustRun("", "acl", "add", "clerk", "create", "", "--type", "cluster")
	require.ErrorIs(t, produce(), kerr.UnknownTopicOrPartition)
	cluster.MustRun("", "cluster", "config", "auto.create.topics.enable=true")
	cluster.MustRun("", "acl", "add", "clerk", "create", "telephones", "--deny")
	require.ErrorIs(t, produce(), kerr.UnknownTopicOrPartition)
	cluster.MustRun("", "acl", "remove", "clerk", "create", "telephones", "--deny")
	require.NoError(t, produce())
}
