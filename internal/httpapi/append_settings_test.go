package httpapi

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

// outdatedFakeNode has its own catalog.
type outdatedFakeNode struct {
	fakeNode
	catalog atomic.Pointer[controller.Catalog]
}

func (n *outdatedFakeNode) GetCatalog() *controller.Catalog { return n.catalog.Load() }

// startLaggingServer returns a follower whose catalog lacks change until it is confirmed.
func startLaggingServer(t *testing.T, change controller.AlterTopic) (*fakeCluster, testServer) {
	cluster := newFakeCluster(t)
	cluster.startServer(1, Config{})
	lagging := &outdatedFakeNode{fakeNode: fakeNode{cluster, 2}}
	updateCatalog := func() bool {
		lagging.catalog.Store(cluster.GetCatalog())
		return true
	}
	updateCatalog()
	cluster.Execute(controller.Command{AlterTopic: &change})
	cluster.confirmCatalog.Store(&updateCatalog)
	return cluster, startTestServer(t, Config{Node: lagging})
}

func TestAppendIsNotRefusedByOutdatedSettings(t *testing.T) {
	for _, test := range []struct{ setting, value, query, body string }{
		{"max.message.bytes", "9000", "?key=k", strings.Repeat("v", 5000)},
		{"cleanup.policy", "delete", "?partition=0&producer=p&sequence=0", "v"},
	} {
		_, server := startLaggingServer(t, controller.AlterTopic{Name: "fleet", SetConfig: map[string]string{test.setting: test.value}})
		server.sendPost("/v1/topics/fleet/records"+test.query, test.body).requireOK()
	}
}

func TestUnconfirmedRefusalIsFinalOnlyIfEveryMissingNodeHasStopped(t *testing.T) {
	cluster := newFakeCluster(t)
	_, server := cluster.startLeaderAndFollower()
	var confirmationCount atomic.Int32
	cluster.confirmCatalog.Store(new(func() bool {
		confirmationCount.Add(1)
		return false
	}))
	cluster.arePeersSilent.Store(true)
	server.sendPost("/v1/topics/fleet/records?key=k", "v").requireOK()
	require.Zero(t, confirmationCount.Load())
	server.sendPost("/v1/topics/fleet/records", "v").requireError(errUnavailable, "needs a key")
	cluster.arePeersSilent.Store(false)
	server.sendPost("/v1/topics/fleet/records", "v").requireError(errInvalid, "needs a key")
}

func TestLeaderRefusesABatchThatOutdatedSettingsAdmitted(t *testing.T) {
	for setting, value := range map[string]string{"cleanup.policy": "compact", "max.message.bytes": "1000"} {
		cluster, server := startLaggingServer(t, controller.AlterTopic{Name: "events", SetConfig: map[string]string{setting: value}})
		refusal := server.sendPost(appendPath+"?timeout_ms=1", strings.Repeat("v", 2000)).requireError(errStaleGroupCount, "leader's settings")
		require.Equal(t, "unwritten", refusal.Outcome)
		cluster.update(func() { require.Empty(t, cluster.appendRequests) })
		server.sendPost(appendPath+"?key=k", "v").requireOK()
	}
}

func TestLaggingNodeMapsAKeyByTheCurrentGroupCount(t *testing.T) {
	cluster, server := startLaggingServer(t, controller.AlterTopic{Name: "events", GroupCount: 7})
	for _, query := range []string{"?timeout_ms=1", "?timeout_ms=1&partition=0&key=truck-17"} { // no key selects the partition
		server.sendPost(appendPath+query, "v").requireOK()
	}
	response := decodeResponse[appendResponse](server.sendPost(appendPath+"?key=truck-17", "v"))
	require.Equal(t, mapKey([]byte("truck-17"), 7), response.Partition)
	cluster.update(func() { require.Len(t, cluster.appendRequests, 3) })
}

var logAppendTimeChange = controller.AlterTopic{Name: "events", SetConfig: map[string]string{"message.timestamp.type": "LogAppendTime"}}

func requireOneBatchWithLogAppendTime(t *testing.T, cluster *fakeCluster) {
	var requests []node.AppendRequest
	cluster.update(func() { requests = cluster.appendRequests })
	require.Len(t, requests, 1)
	require.True(t, requests[0].Batch.HasLogAppendTime())
}

func TestLaggingNodeAppliesTheCurrentTimestampType(t *testing.T) {
	cluster, server := startLaggingServer(t, logAppendTimeChange)
	server.sendPost(appendPath, "v").requireOK()
	requireOneBatchWithLogAppendTime(t, cluster)
}

func TestLeaderChecksTimestampsByTheSendersTime(t *testing.T) {
	cluster := newFakeCluster(t)
	leader := cluster.startServer(1, Config{})
	cluster.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{"message.timestamp.before.max.ms": "10"}}})
	built := batch.Build([]batch.Record{{Timestamp: 1000}})
	checkBatch := func(buildTime int64) error {
		return leader.checkForwardedBatch(&groupRequest{group: cluster.GetCatalog().Topics["events"].Groups[0], batch: built, offset: buildTime})
	}
	require.NoError(t, checkBatch(1010))
	require.NoError(t, checkBatch(0), "from an earlier release")
	require.ErrorIs(t, checkBatch(1011), replica.ErrStaleGroupCount)
	built.SetLogAppendTime(1000)
	require.ErrorIs(t, checkBatch(1000), replica.ErrStaleGroupCount)
}

// electedFakeNode knows no leader until the first append has asked for one, and then learns of logAppendTimeChange.
type electedFakeNode struct {
	fakeNode
	isElected atomic.Bool
}

func (n *electedFakeNode) GetGroupView(group ids.Group) node.GroupView {
	if group != ids.MetadataGroup && !n.isElected.Swap(true) {
		n.Execute(controller.Command{AlterTopic: new(logAppendTimeChange)})
		return node.GroupView{Leader: ids.NoNode}
	}
	return n.fakeNode.GetGroupView(group)
}

func TestNodeThatIsElectedDuringAnAppendAppliesTheCurrentSettings(t *testing.T) {
	cluster := newFakeCluster(t)
	startTestServer(t, Config{Node: &electedFakeNode{fakeNode: fakeNode{cluster, 1}}}).sendPost(appendPath, "v").requireOK()
	requireOneBatchWithLogAppendTime(t, cluster)
}

func TestRepeatedAppendGetsANewServerTimestamp(t *testing.T) {
	_, server := startLaggingServer(t, controller.AlterTopic{Name: "events", GroupCount: 7, SetConfig: map[string]string{"message.timestamp.before.max.ms": "0"}})
	server.sendPost(appendPath+"?key=truck-17", "v").requireOK()
}
