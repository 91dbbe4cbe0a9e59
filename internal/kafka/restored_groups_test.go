package kafka

import (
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
	h.node.clockError.Store(-int64(time.Hour))
	h.node.electLeader(1)
	require.Eventually(t, func() bool { return c.fetchOffset().Offset == -1 }, testTimeout/2, pollInterval)
}

// offlineLogStartNode cannot ask any replica for its log start.
type offlineLogStartNode struct{ *fakeNode }

func (offlineLogStartNode) GetLogStarts(_ []ids.Group, done func(map[ids.Group]int64)) { done(nil) }

func TestRestoredOffsetOfAnOfflinePartitionIsServed(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = offlineLogStartNode{n} })
	_, c := restoreConsumerGroup(h)
	h.node.electLeader(1)
	c.formGroup()
	response := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup})
	expectedtest.RequireFailure(t, kerr.ErrorForCode(response.ErrorCode), "COORDINATOR_LOAD_IN_PROGRESS")
}
