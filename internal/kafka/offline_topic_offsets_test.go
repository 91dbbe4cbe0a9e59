package kafka

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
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

func TestRunningConsumerCommitsAnOfflineTopicWhileANodeIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		isMember    bool
		offset      int64
		leaderEpoch int32
		isAccepted  bool
	}{
		"member advances":                     {true, 8, 3, true},
		"member advances without an epoch":    {true, 8, -1, true},
		"member rewinds":                      {true, 4, 3, false},
		"member names a lower epoch":          {true, 8, 2, false},
		"nonmember advances":                  {false, 8, 3, true},
		"nonmember repeats without an epoch":  {false, 5, -1, true},
		"nonmember advances without an epoch": {false, 8, -1, false},
		"nonmember advances with epoch 0":     {false, 8, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, hasSilentPeer := startOutageHarness(t)
			c := h.newConsumer()
			if test.isMember {
				c.formGroup()
			}
			requireCode(t, nil, c.commitBothTopics(5, 3))
			hasSilentPeer.Store(true)
			code := c.commitBothTopics(test.offset, test.leaderEpoch)
			hasSilentPeer.Store(false)
			if test.isAccepted {
				requireCode(t, nil, code)
				c.requireOffset(test.offset)
			} else {
				requireCode(t, kerr.CoordinatorLoadInProgress, code)
				c.requireOffset(5)
			}
		})
	}
}

func TestOfflineTopicTakesNoFirstCommitWhileANodeIsSilent(t *testing.T) {
	h, hasSilentPeer := startOutageHarness(t)
	c := h.newConsumer()
	c.formGroup()
	hasSilentPeer.Store(true)
	requireCode(t, kerr.CoordinatorLoadInProgress, c.commitBothTopics(5, 3))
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
	h, hasSilentPeer := startOutageHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commitBothTopics(5, 3))
	hasSilentPeer.Store(true)
	request := &kmsg.OffsetFetchRequest{Version: 7, Group: testGroup, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "healthy", Partitions: []int32{0}}}}
	require.EqualValues(t, 5, exchange[*kmsg.OffsetFetchResponse](c.client, request).Topics[0].Partitions[0].Offset)

	request.Topics = append(request.Topics, kmsg.OffsetFetchRequestTopic{Topic: testTopic, Partitions: []int32{0}})
	err := kerr.ErrorForCode(exchange[*kmsg.OffsetFetchResponse](c.client, request).ErrorCode)
	expectedtest.RequireFailure(t, err, kerr.CoordinatorLoadInProgress.Message)
}

func TestCommitSurvivesARecreationBehindAPartition(t *testing.T) {
	h, hasSilentPeer := startOutageHarness(t)
	c := h.newConsumer()
	requireCode(t, nil, c.commitBothTopics(5, 3))
	// The silent nodes recreate the topic, and the consumer reads the successor. The coordinator learns of it later.
	hasSilentPeer.Store(true)
	code := c.commitBothTopics(8, 3)
	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 1, nil)
	hasSilentPeer.Store(false)

	fetched := c.fetchOffset()
	requireCode(t, nil, fetched.ErrorCode)
	var err error
	if code == 0 && fetched.Offset != 8 {
		err = fmt.Errorf("acknowledged offset 8 reads %d", fetched.Offset)
	}
	expectedtest.RequireFailure(t, err, "reads -1")
}
