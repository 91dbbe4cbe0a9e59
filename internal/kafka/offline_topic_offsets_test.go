package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// commitBothTopics commits one position for testTopic and "healthy". It returns the error code of the former.
func (c *consumer) commitBothTopics(offset int64, leaderEpoch int32) int16 {
	c.t.Helper()
	request, partitions := c.newCommit(0), []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: leaderEpoch}}
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: testTopic, Partitions: partitions}, {Topic: "healthy", Partitions: partitions}}
	topics := exchange[*kmsg.OffsetCommitResponse](c.client, request).Topics
	requireCode(c.t, nil, topics[1].Partitions[0].ErrorCode)
	return topics[0].Partitions[0].ErrorCode
}

// confirmedNamesNode has a majority of its offsets groups, which knows of no recreation.
type confirmedNamesNode struct{ outageNode }

func (confirmedNamesNode) ConfirmTopicNames(_ ids.Group, done func(bool)) { done(true) }

func startPowerLossHarness(t *testing.T) *harness {
	h, hasSilentPeer := startOutageHarness(t, func(_ *fakeNode, config *Config) { config.Node = confirmedNamesNode{config.Node.(outageNode)} })
	hasSilentPeer.Store(true)
	return h
}

func TestRunningConsumerCommitsAnOfflineTopicWhileANodeIsSilent(t *testing.T) {
	c := startPowerLossHarness(t).newConsumer()
	c.formGroup()
	for _, offset := range []int64{5, 8, 4} {
		requireCode(t, nil, c.commitBothTopics(offset, 3))
		c.requireOffset(offset)
	}
}

func TestMemberCommitsNoUnconfirmedTopicThatHasALeader(t *testing.T) {
	h := startHarness(t)
	c := h.newConsumer()
	c.formGroup()
	requireCode(t, nil, c.commit(5))
	h.node.isCatalogBehind.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.commit(8))
}

func TestStartingConsumerFetchesAnOfflineTopicsOffsetWhileANodeIsSilent(t *testing.T) {
	c := startPowerLossHarness(t).newConsumer()
	requireCode(t, nil, c.commitBothTopics(5, 3))
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "healthy", Partitions: []int32{0}}}}
	require.EqualValues(t, 5, exchange[*kmsg.OffsetFetchResponse](c.client, request).Topics[0].Partitions[0].Offset)

	request.Topics = append(request.Topics, kmsg.OffsetFetchRequestTopic{Topic: testTopic, Partitions: []int32{0}})
	response := exchange[*kmsg.OffsetFetchResponse](c.client, request)
	requireCode(t, nil, response.ErrorCode)
	require.EqualValues(t, 5, response.Topics[1].Partitions[0].Offset)
}

func TestCommitSurvivesARecreationBehindAPartition(t *testing.T) {
	h, hasSilentPeer := startOutageHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commitBothTopics(5, 3))
	// The silent nodes may have recreated the topic: no majority of the offsets group denies it.
	hasSilentPeer.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.commitBothTopics(8, 3))
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 1, nil)
	hasSilentPeer.Store(false)
	requireCode(t, nil, c.commitBothTopics(8, 3))
	c.requireOffset(8)
}

// unconfirmedNamesNode has a voter that lost a copied catalog, or a peer of release 0.3.0.
type unconfirmedNamesNode struct{ outageNode }

func (unconfirmedNamesNode) ConfirmTopicNames(_ ids.Group, done func(bool)) { done(false) }

func (c *consumer) requireOffsetsRefused() {
	c.t.Helper()
	requireCode(c.t, kerr.CoordinatorLoadInProgress, c.commit(8))
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: testTopic, Partitions: []int32{0}}}}
	requireCode(c.t, kerr.CoordinatorLoadInProgress, exchange[*kmsg.OffsetFetchResponse](c.client, request).ErrorCode)
}

func TestOfflineTopicHasNoOffsetsWithoutConfirmedNames(t *testing.T) {
	h, hasSilentPeer := startOutageHarness(t, func(_ *fakeNode, config *Config) { config.Node = unconfirmedNamesNode{config.Node.(outageNode)} })
	c := h.newConsumer()
	healthyID := h.node.onlyConfirmedID.Swap(nil)
	requireCode(t, nil, c.commit(5))
	h.node.onlyConfirmedID.Store(healthyID)
	for _, isSilent := range []bool{false, true} {
		hasSilentPeer.Store(isSilent)
		c.requireOffsetsRefused()
	}
}

func TestConfirmedNamesDoNotReplaceAConfirmationByALeader(t *testing.T) {
	h := startPowerLossHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commit(5))
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "healthy"}})
	h.createTopic("healthy", 1, nil) // it has a leader, which has not confirmed it
	request := c.newCommit(5)
	request.Topics[0].Topic = "healthy"
	requireCode(t, kerr.CoordinatorLoadInProgress, exchange[*kmsg.OffsetCommitResponse](c.client, request).Topics[0].Partitions[0].ErrorCode)
}
