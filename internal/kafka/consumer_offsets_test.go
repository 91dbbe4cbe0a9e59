package kafka

import (
	"fmt"
	"hash/fnv"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
)

const (
	expiredAge = 8 * 24 * time.Hour
	// sweepDelay covers the tick at which a loaded shard is swept.
	sweepDelay = 500 * time.Millisecond
)

func (h *harness) requireOffsetAfterSweep(c *consumer, expected int64) {
	h.t.Helper()
	h.node.electLeader(1)
	c.requireOffset(expected)
	time.Sleep(sweepDelay)
	c.requireOffset(expected)
}

func (h *harness) requireDeletionBySweep(c *consumer) {
	h.t.Helper()
	h.node.electLeader(1)
	require.Eventually(h.t, func() bool { return c.describeGroup().State == "Dead" }, testTimeout/2, pollInterval)
}

func TestOffsetsNeedAConfirmedTopic(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(5))
	commitUnknownPartition := func() int16 {
		request := c.newCommit(1)
		request.Topics[0].Partitions[0].Partition = 3
		c.send(request)
		return c.finishCommit()
	}
	requireCode(t, kerr.UnknownTopicOrPartition, commitUnknownPartition())

	h.node.isCatalogBehind.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.fetchOffset().ErrorCode)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.commit(8))

	h.node.onlyConfirmedID.Store(&h.node.GetCatalog().Topics[testTopic].ID)
	c.requireOffset(5)
	requireCode(t, nil, c.commit(9))
	c.requireOffset(9)
	requireCode(t, kerr.CoordinatorLoadInProgress, commitUnknownPartition())
}

func TestSlowClockDoesNotBackdateACommit(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	h.node.clockSpread.Store(int64(expiredAge))
	requireCode(t, nil, c.commit(3))
	h.node.clockSpread.Store(0)
	h.requireOffsetAfterSweep(c, 3)
}

func TestRestoredOffsetsExpireFromTheEndOfTheRestore(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	h.node.clockError.Store(int64(expiredAge))
	requireCode(t, nil, c.commit(3))
	restoring := *h.node.GetCatalog()
	restoring.Restore.BackupID = "backup"
	h.node.catalog.Store(&restoring)
	h.node.clockError.Store(0)
	h.requireOffsetAfterSweep(c, 3)

	h.execute(controller.Command{Restore: &controller.RestoreStep{BackupID: "backup", Finish: &controller.FinishRestore{}}})
	require.False(t, h.node.GetCatalog().Restore.IsRunning())
	h.requireOffsetAfterSweep(c, 3)
	h.node.clockError.Store(-int64(expiredAge))
	h.requireDeletionBySweep(c)
}

func TestDeleteGroupsNeedsTheRightOnEveryTopic(t *testing.T) {
	h := startSecureHarness(t)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testGroup}})
	admin, user := &consumer{client: h.connectTLS(h.adminConfig), generation: -1}, &consumer{client: h.connectAsUser()}
	exchange[*kmsg.FindCoordinatorResponse](admin.client, &kmsg.FindCoordinatorRequest{CoordinatorKey: testGroup})
	requireCode(t, nil, admin.commit(7))
	requireCode(t, kerr.TopicAuthorizationFailed, user.deleteGroup())
	admin.requireOffset(7)
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: auth.Consume, TopicPrefix: testTopic}})
	requireCode(t, nil, user.deleteGroup())
}

func TestShardReloadedInTheSameTermSeesEarlierWrites(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(1))
	held := h.node.holdAppends()
	c.send(c.newCommit(2))
	timedOut := <-held
	// The entry is in the log, so it commits before any later one.
	h.node.setAppendHandler(func(request *node.AppendRequest) {
		h.node.setAppendHandler(nil)
		h.node.commit(&node.AppendRequest{Group: timedOut.Group, Batch: timedOut.Batch, Done: func(node.AppendResult) {}})
		h.node.commit(request)
	})
	timedOut.Done(node.AppendResult{Err: node.ErrOutcomeUnknown})
	requireCode(t, kerr.NotCoordinator, c.finishCommit())

	otherPartition := c.newCommit(9)
	otherPartition.Topics[0].Partitions[0].Partition = 1
	c.send(otherPartition)
	requireCode(t, nil, c.finishCommit())
	c.requireOffset(2)
}

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// checkLoadOfMembers requires a load to keep at most half of the members' data. One node may have to load 16 shards of
// 64 MiB, which is twice its default memory limit.
func checkLoadOfMembers(t *testing.T, subscriptionBytes, assignmentBytes int) error {
	const groupCount = 4
	h := startHarness(t)
	c := h.newConsumer()
	for index := range groupCount {
		join := c.newJoin()
		join.Version, join.Group, join.Protocols[0].Metadata = 3, strconv.Itoa(index), make([]byte, subscriptionBytes)
		joined := exchange[*kmsg.JoinGroupResponse](c.client, join)
		requireCode(t, nil, exchange[*kmsg.SyncGroupResponse](c.client, &kmsg.SyncGroupRequest{
			Group: join.Group, Generation: joined.Generation, MemberID: joined.MemberID,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: make([]byte, assignmentBytes)}},
		}).ErrorCode)
	}
	return h.checkLoadedBytes(groupCount, groupCount*(subscriptionBytes+assignmentBytes))
}

// checkLoadedBytes lets another server load the consumer groups, and requires it to keep at most half of stateBytes.
func (h *harness) checkLoadedBytes(groupCount, stateBytes int) error {
	initialBytes := measureHeap()
	successor := startHarness(h.t, func(_ *fakeNode, config *Config) { config.Node = h.node })
	require.Len(h.t, exchange[*kmsg.ListGroupsResponse](successor.connect(), &kmsg.ListGroupsRequest{}).Groups, groupCount)
	if loadedBytes := measureHeap() - initialBytes; loadedBytes > stateBytes/2 {
		return fmt.Errorf("the load took %d bytes, which is over half of the stored state", loadedBytes)
	}
	return nil
}

func TestLoadedMembersFitTheMemoryLimit(t *testing.T) {
	require.NoError(t, checkLoadOfMembers(t, 3<<20, 1))
}

func TestLoadedAssignmentsFitTheMemoryLimit(t *testing.T) {
	require.NoError(t, checkLoadOfMembers(t, 1, 3<<20))
}

func TestLoadedOffsetsFitTheMemoryLimit(t *testing.T) {
	require.NoError(t, checkLoadOfOffsets(t, 1000, 0))
	require.NoError(t, checkLoadOfOffsets(t, 100, 1<<20)) // a server without offsets takes 0.8 MB
}

// checkLoadOfOffsets requires a load to keep at most fixedBytes and half of the bytes that the offsets are charged.
func checkLoadOfOffsets(t *testing.T, groupCount, fixedBytes int) error {
	const partitionCount, chargedBytesPerOffset = 200, 128
	h := startHarness(t)
	h.createTopic("wide", partitionCount, nil)
	c := h.newConsumer()
	request := &kmsg.OffsetCommitRequest{Version: 9, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide"}}}
	for partition := range int32(partitionCount) {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: partition})
	}
	for index := range groupCount {
		request.Group = strconv.Itoa(index)
		c.send(request)
		requireCode(t, nil, c.finishCommit())
	}
	return h.checkLoadedBytes(groupCount, groupCount*partitionCount*chargedBytesPerOffset+2*fixedBytes)
}

func TestSmallOffsetMetadataBeyondItsBudgetStaysInTheLog(t *testing.T) {
	const groupCount, partitionCount, metadataBytes, chargedBytesPerOffset = 500, 200, 64, 128 + 64
	h := startHarness(t)
	h.createTopic("wide", partitionCount, nil)
	c := h.newConsumer()
	buildMetadata := func(partition int32) string { return fmt.Sprintf("%0*d", metadataBytes, partition) }
	request := &kmsg.OffsetCommitRequest{Version: 9, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide"}}}
	for partition := range int32(partitionCount) {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions,
			kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Metadata: new(buildMetadata(partition))})
	}
	var groupIDs []string // all in one offsets partition
	for index := 0; len(groupIDs) < groupCount; index++ {
		request.Group = strconv.Itoa(index)
		hash := fnv.New32a()
		if hash.Write([]byte(request.Group)); hash.Sum32()%16 == 0 {
			groupIDs = append(groupIDs, request.Group)
			c.send(request)
			requireCode(t, nil, c.finishCommit())
		}
	}
	require.NoError(t, h.checkLoadedBytes(groupCount, groupCount*partitionCount*chargedBytesPerOffset))
	for _, groupID := range []string{groupIDs[0], groupIDs[groupCount-1]} {
		response := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 7, Group: groupID})
		require.Len(t, response.Topics[0].Partitions, partitionCount)
		for _, result := range response.Topics[0].Partitions {
			require.Equal(t, buildMetadata(result.Partition), *result.Metadata)
		}
	}
}

func TestLargeSubscriptionsSurviveCoordinatorChanges(t *testing.T) {
	h := startHarness(t)
	first, second, restarted := h.newConsumer(), h.newConsumer(), h.newConsumer()
	first.instanceID, second.instanceID, restarted.instanceID = new("worker-1"), new("worker-2"), new("worker-2")
	subscription := (&kmsg.ConsumerMemberMetadata{Version: 3, Topics: []string{testTopic}, UserData: make([]byte, 8192)}).AppendTo(nil)
	sendJoin := func(c *consumer) *consumer {
		request := c.newJoin()
		request.Protocols[0].Metadata = subscription
		c.send(request)
		return c
	}
	requireSubscriptions := func() {
		members := first.describeGroup().Members
		require.Len(t, members, 2)
		for _, described := range members {
			require.Equal(t, subscription, described.ProtocolMetadata)
		}
	}
	requireCode(t, nil, sendJoin(first).finishJoin().ErrorCode)
	sendJoin(second)
	first.waitForRebalance()
	requireCode(t, nil, sendJoin(first).finishJoin().ErrorCode)
	requireCode(t, nil, second.finishJoin().ErrorCode)
	requireCode(t, nil, first.sync(first, second).ErrorCode)

	h.node.electLeader(1)
	requireCode(t, nil, first.commit(1))
	requireSubscriptions()
	requireCode(t, kerr.GroupSubscribedToTopic, exchange[*kmsg.OffsetDeleteResponse](first.client, &kmsg.OffsetDeleteRequest{
		Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: make([]kmsg.OffsetDeleteRequestTopicPartition, 1)}},
	}).Topics[0].Partitions[0].ErrorCode)
	require.Equal(t, first.generation, sendJoin(restarted).finishJoin().Generation, "an equal subscription starts no rebalance")

	h.node.electLeader(1) // loads the state that the restart has stored
	requireCode(t, nil, restarted.sendHeartbeat())
	requireSubscriptions()
}

func TestLargeOffsetMetadataStaysInTheLog(t *testing.T) {
	const groupCount, partitionCount, metadataBytes = 100, 64, 4096
	h := startHarness(t)
	h.createTopic("wide", partitionCount, nil)
	c := h.newConsumer()
	buildMetadata := func(partition int32) string { return strings.Repeat(string('0'+partition), metadataBytes) }
	request := &kmsg.OffsetCommitRequest{Version: 9, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "wide"}}}
	for partition := range int32(partitionCount) {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions,
			kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Metadata: new(buildMetadata(partition))})
	}
	initialBytes := measureHeap()
	for index := range groupCount {
		request.Group = strconv.Itoa(index)
		c.send(request)
		requireCode(t, nil, c.finishCommit())
	}
	const logBytes = groupCount * partitionCount * metadataBytes // the fake node's log is on the heap too
	require.Less(t, measureHeap()-initialBytes, logBytes*3/2)
	for range 2 {
		response := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 7, Group: request.Group})
		require.Len(t, response.Topics[0].Partitions, partitionCount)
		for _, result := range response.Topics[0].Partitions {
			require.Equal(t, buildMetadata(result.Partition), *result.Metadata)
		}
		h.node.electLeader(1)
	}
}

func TestLeaderEpochZeroEndsAtTheLogEnd(t *testing.T) {
	c := startHarness(t).connect()
	c.produce(newProduce(11, testTopic, 0, buildBatch(10)))
	result := exchange[*kmsg.OffsetForLeaderEpochResponse](c, &kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
		{Topic: testTopic, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{CurrentLeaderEpoch: -1, LeaderEpoch: 0}}},
	}}).Topics[0].Partitions[0]
	requireCode(t, nil, result.ErrorCode)
	require.EqualValues(t, 1, result.EndOffset)
}

func TestFormerCoordinatorMakesLibrdkafkaRepeatOffsetFetch(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	exchange[*kmsg.ApiVersionsResponse](c.client, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2"})
	h.node.electLeader(2)
	requireCode(t, kerr.UnstableOffsetCommit, c.fetchOffset().ErrorCode)
	result := exchange[*kmsg.OffsetFetchResponse](c.client, &kmsg.OffsetFetchRequest{Version: 9, Groups: []kmsg.OffsetFetchRequestGroup{
		{Group: testGroup, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: testTopic, Partitions: []int32{0}}}},
	}}).Groups[0]
	requireCode(t, kerr.NotCoordinator, result.ErrorCode)
	requireCode(t, kerr.UnstableOffsetCommit, result.Topics[0].Partitions[0].ErrorCode)
}
