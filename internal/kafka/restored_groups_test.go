package kafka

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

const restoredLogStart = 4

// restoreConsumerGroup returns a member from before a restore, which has committed nothing, and a new consumer.
// The restore takes effect at the next election.
func restoreConsumerGroup(h *harness) (old, restarted *consumer) {
	old = h.newConsumer()
	h.node.clockError.Store(int64(time.Hour))
	old.formGroup()
	h.node.clockError.Store(0)
	restored := *h.node.GetCatalog()
	restored.Restore = controller.RestoreState{BackupID: "backup", NextGroup: restored.NextGroup, IsFinished: true, FinishMillis: time.Now().Add(-time.Minute).UnixMilli()}
	h.node.catalog.Store(&restored)
	h.node.logStart.Store(restoredLogStart)
	return old, h.newConsumer()
}

func TestRestoredGroupHasNoMembers(t *testing.T) {
	h := startHarness(t)
	old, restarted := restoreConsumerGroup(h)
	h.node.electLeader(1)
	require.Equal(t, "Empty", restarted.describeGroup().State)
	requireCode(t, kerr.UnknownMemberID, old.commit(9))
	restarted.formGroup()
	h.node.electLeader(1)
	requireCode(t, nil, restarted.sendHeartbeat())
}

func TestRestoredSubscriptionWithoutACommitStartsAtTheLogStart(t *testing.T) {
	h := startHarness(t)
	_, c := restoreConsumerGroup(h)
	h.node.electLeader(1)
	c.formGroup()
	h.requireOffsetAfterSweep(c, restoredLogStart)
	requireCode(t, nil, c.commit(9))
	h.node.clockError.Store(-int64(time.Hour))
	h.requireOffsetAfterSweep(c, 9)
}

func TestRestoredGroupIsNotServedUntilItsFallbackOffsetsAreStored(t *testing.T) {
	h := startHarness(t)
	_, c := restoreConsumerGroup(h)
	held := h.node.holdAppends()
	h.node.electLeader(1)
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup}
	c.send(request)
	select {
	case pending := <-held:
		h.node.setAppendHandler(nil)
		pending.Done(node.AppendResult{Err: node.ErrOverloaded})
	case <-time.After(testTimeout):
		require.FailNow(t, "the coordinator wrote no record")
	}
	require.EqualValues(t, restoredLogStart, receive[*kmsg.OffsetFetchResponse](c.client, request).Topics[0].Partitions[0].Offset)
}

func TestRestoredGroupThatNeverCommitsLosesItsFallbackOffsets(t *testing.T) {
	h := startHarness(t)
	_, c := restoreConsumerGroup(h)
	h.node.electLeader(1)
	c.requireOffset(restoredLogStart)
	h.node.clockError.Store(-int64(time.Hour))
	h.requireOffsetAfterSweep(c, restoredLogStart) // no member has read it yet
	h.node.clockError.Store(0)
	c.formGroup()
	c.requireOffset(restoredLogStart)
	h.node.clockError.Store(-int64(time.Hour))
	h.node.electLeader(1)
	require.Eventually(t, func() bool { return c.fetchOffset().Offset == -1 }, testTimeout/2, pollInterval)
}

func TestRestoredGroupWithoutRoomForFallbackOffsetsStartsAtTheLogStart(t *testing.T) {
	h := startHarness(t)
	_, c := restoreConsumerGroup(h)
	const partitionCount = 50_000 // their offsets exceed the limit of a consumer group
	catalog := *h.node.GetCatalog()
	topic := *catalog.Topics[testTopic]
	topic.Groups = slices.Repeat(topic.Groups[:1], partitionCount)
	catalog.Topics = maps.Clone(catalog.Topics)
	catalog.Topics[testTopic] = &topic
	h.node.catalog.Store(&catalog)
	h.node.electLeader(1)
	request := &kmsg.OffsetFetchRequest{
		Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{partitionCount - 1, partitionCount}}},
	}
	requireFallback := func() {
		partitions := exchange[*kmsg.OffsetFetchResponse](c.client, request).Topics[0].Partitions
		require.Equal(t, []int64{restoredLogStart, -1}, []int64{partitions[0].Offset, partitions[1].Offset})
	}
	requireFallback()
	c.formGroup()
	requireCode(t, nil, c.commit(9))
	h.requireOffsetAfterSweep(c, 9)
	requireFallback()
	listed := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup}).Topics
	require.Len(t, listed, 1)
	require.Len(t, listed[0].Partitions, 1)
}

// offlineLogStartNode cannot ask any replica for its log start while isOffline is set.
type offlineLogStartNode struct {
	*fakeNode
	isOffline *atomic.Bool
}

func (n offlineLogStartNode) GetLogStarts(groups []ids.Group, done func(map[ids.Group]int64)) {
	if n.isOffline.Load() {
		groups = nil
	}
	n.fakeNode.GetLogStarts(groups, done)
}

func startHarnessWithOutage(t *testing.T) (h *harness, isOffline *atomic.Bool) {
	isOffline = &atomic.Bool{}
	return startHarness(t, func(n *fakeNode, config *Config) { config.Node = offlineLogStartNode{n, isOffline} }), isOffline
}

func TestFetchedRestoredOffsetIsNotServedBelowAnUnknownLogStart(t *testing.T) {
	h, isOffline := startHarnessWithOutage(t)
	_, c := restoreConsumerGroup(h)
	h.node.electLeader(1)
	c.formGroup()
	c.requireOffset(restoredLogStart)
	h.node.logStart.Store(restoredLogStart + 1)
	isOffline.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.fetchOffset().ErrorCode)
	isOffline.Store(false)
	c.requireOffset(restoredLogStart + 1)
}

func TestRestoredOffsetOfAnOfflinePartitionIsServed(t *testing.T) {
	h, isOffline := startHarnessWithOutage(t)
	isOffline.Store(true)
	_, c := restoreConsumerGroup(h)
	h.node.electLeader(1)
	c.formGroup()
	response := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup})
	expectedtest.RequireFailure(t, kerr.ErrorForCode(response.ErrorCode), "COORDINATOR_LOAD_IN_PROGRESS")
}
