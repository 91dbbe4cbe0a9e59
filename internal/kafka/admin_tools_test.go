package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestReplicaMayMoveOnlyToTheDescribedLogDirectory(t *testing.T) {
	c := startHarness(t).connect()
	for name, expected := range map[string]error{logDirectoryName: nil, "/other": kerr.LogDirNotFound} {
		response := exchange[*kmsg.AlterReplicaLogDirsResponse](c, &kmsg.AlterReplicaLogDirsRequest{Version: 2, Dirs: []kmsg.AlterReplicaLogDirsRequestDir{
			{Dir: name, Topics: []kmsg.AlterReplicaLogDirsRequestDirTopic{{Topic: testTopic, Partitions: []int32{0}}}},
		}})
		requireCode(t, expected, response.Topics[0].Partitions[0].ErrorCode)
	}
}

func TestQuotaChangeMayRemoveAKindThatCannotBeSet(t *testing.T) {
	entry := &kmsg.AlterClientQuotasRequestEntry{
		Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: userEntityType}},
		Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: string(controller.Produced), Value: 1000}, {Key: "request_percentage", Remove: true}},
	}
	change, err := parseQuotaChange(entry)
	require.NoError(t, err)
	require.Equal(t, map[controller.Direction]float64{controller.Produced: 1000}, change.Rates)
	for _, refused := range []kmsg.AlterClientQuotasRequestEntryOp{{Key: "request_percentage", Value: 50}, {Key: "producer_bytes_rate", Remove: true}} {
		entry.Ops[1] = refused
		_, err = parseQuotaChange(entry)
		require.ErrorContains(t, err, "is not supported")
	}
}

func TestPreferredLeaderIsTheFirstAssignedNodeThatRemains(t *testing.T) {
	group := &controller.Group{Topic: testTopic}
	catalog := &controller.Catalog{
		Topics: map[string]*controller.Topic{testTopic: {ReplicaCount: 3, Assignments: map[int32][]ids.Node{0: {4, 2, 3}}}},
		Nodes:  map[ids.Node]*controller.Node{2: {}, 3: {}, 4: {}},
	}
	require.EqualValues(t, 4, findPreferredLeader(catalog, group))
	catalog.Nodes[4].State = controller.NodeDecommissioned
	require.EqualValues(t, 2, findPreferredLeader(catalog, group))
}
