package httpapi

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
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
	_, server := startLaggingServer(t, controller.AlterTopic{Name: "events", GroupCount: 7})
	response := decodeResponse[appendResponse](server.sendPost(appendPath+"?key=truck-17", "v"))
	var err error
	if expected := mapKey([]byte("truck-17"), 7); response.Partition != expected {
		err = fmt.Errorf("the record is in partition %d, expected %d", response.Partition, expected)
	}
	expectedtest.RequireFailure(t, err, "in partition 0")
}

func TestLaggingNodeAppliesTheCurrentTimestampType(t *testing.T) {
	cluster, server := startLaggingServer(t, controller.AlterTopic{Name: "events", SetConfig: map[string]string{"message.timestamp.type": "LogAppendTime"}})
	server.sendPost(appendPath, "v").requireOK()
	var err error
	cluster.update(func() {
		if request := cluster.appendRequests[0]; !request.Batch.HasLogAppendTime() {
			err = fmt.Errorf("the batch of group %d has CreateTime", request.Group)
		}
	})
	expectedtest.RequireFailure(t, err, "has CreateTime")
}
