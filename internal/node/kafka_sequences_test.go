package node

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node/appends"
	"pacelog/internal/replica"
)

// kafkaConnection is one connection of an idempotent producer to the leader of topic:0.
type kafkaConnection struct {
	*scenario
	producerID int64
	epoch      uint16
	stream     Stream
}

func (s *scenario) connectProducer() *kafkaConnection {
	return &kafkaConnection{scenario: s, producerID: s.leader.node.AllocateProducerID()}
}

func (c *kafkaConnection) openAnother() *kafkaConnection {
	return &kafkaConnection{scenario: c.scenario, producerID: c.producerID}
}

func (c *kafkaConnection) buildRequest(sequence uint32, values ...string) *AppendRequest {
	var records []batch.Record
	for _, value := range values {
		records = append(records, batch.Record{Key: []byte(value), Value: []byte(value), Timestamp: c.scheduler.Now().Milliseconds()})
	}
	data := batch.Build(records)
	fingerprint, err := batch.Validate(data, true)
	require.NoError(c.t, err)
	binary.BigEndian.PutUint64(data[43:], uint64(c.producerID))
	binary.BigEndian.PutUint16(data[51:], c.epoch)
	binary.BigEndian.PutUint32(data[53:], sequence)
	group := c.second.node.GetCatalog().Topics["topic"].Groups[0]
	return &AppendRequest{Group: group, Batch: data, Fingerprint: fingerprint, Stream: &c.stream, Timeout: time.Second}
}

func (c *kafkaConnection) sendRequest(to *testMember, request *AppendRequest) error {
	return c.awaitError(c.t, func(done func(error)) {
		request.Done = func(result AppendResult) { done(result.Err) }
		to.node.Append(request)
	})
}

func (c *kafkaConnection) requireResult(expected error, sequence uint32, values ...string) {
	c.t.Helper()
	request := c.buildRequest(sequence, values...)
	leader := c.members[c.second.node.GetGroupView(request.Group).Leader-1]
	require.ErrorIs(c.t, c.sendRequest(leader, request), expected)
}

func (c *kafkaConnection) executeCommand(command controller.Command) {
	c.awaitCall(func(done func(error)) { c.second.node.Execute(command, time.Minute, done) })
}

func TestReusedSequenceIsWrittenOnceAndInOrder(t *testing.T) {
	t.Parallel()
	for name, abandoned := range map[string][][]string{
		"equal count": {{"x", "y"}}, "lower count": {{"x"}}, "higher count": {{"x", "y", "z"}}, "several batches": {{"x", "y"}, {"d"}, {"z"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			expected := []string{"a"}
			c.requireResult(nil, 0, "a")
			for _, values := range abandoned {
				c.requireResult(nil, uint32(len(expected)), values...)
				expected = append(expected, values...)
			}
			c.cutPower(c.members...) // the fingerprints come from a follower's WAL
			c.start(c.second, c.third)
			c.runFor(10 * time.Second)

			c.requireResult(replica.ErrSequenceReused, 1, "b", "c")
			c.requireResult(replica.ErrSequenceGap, 3, "d")
			if len(abandoned) > 1 { // "d" equals an abandoned batch, so only a resend tells it from a delayed copy.
				c.requireResult(nil, 1, "b", "c")
				c.requireResult(replica.ErrSequenceGap, 3, "d")
				c.requireResult(nil, 3, "d")
			}
			for range 2 {
				c.requireResult(nil, 1, "b", "c")
				c.requireResult(nil, 3, "d")
			}
			c.requireResult(nil, 0, "a")
			c.start(c.leader)
			c.requireConvergence(append(expected, "b", "c", "d")...)
		})
	}
}

func TestDelayedResendOfAnAbandonedBatchIsNotWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	c.requireResult(replica.ErrSequenceReused, 0, "b")
	current := c.openAnother()
	for _, value := range []string{"b", "c"} {
		current.requireResult(replica.ErrSequenceReused, 0, value)
		current.requireResult(nil, 0, value)
	}
	c.requireResult(replica.ErrSequenceReused, 0, "b")
	current.requireResult(nil, 1, "d")
	c.requireConvergence("a", "b", "c", "d")
}

func TestRetryWithOtherBatchBoundariesIsNotWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a", "b")
	c.requireResult(replica.ErrSequenceReused, 1, "b", "c")
	c.requireResult(replica.ErrSequenceConflict, 1, "b", "c")
	c.requireResult(replica.ErrSequenceConflict, 0, "a", "b", "c")
	c.requireResult(replica.ErrSequenceConflict, 0, "a")
	c.epoch++
	c.requireResult(nil, 0, "c")
	c.requireConvergence("a", "b", "c")
}

func TestAppendWithoutAFingerprintIsComparedWithTheLog(t *testing.T) {
	t.Parallel()
	startProducer := func() *kafkaConnection {
		c := newScenario(t).connectProducer()
		request := c.buildRequest(0, "a")
		request.Fingerprint = batch.Fingerprints{}
		require.NoError(t, c.sendRequest(c.leader, request))
		c.requireResult(nil, 0, "a")
		return c
	}
	c := startProducer()
	c.requireResult(replica.ErrSequenceReused, 0, "b", "c")
	c.requireResult(replica.ErrSequenceConflict, 0, "b", "c")
	c.requireConvergence("a")
	startProducer().requireResult(replica.ErrSequenceReused, 0, "b")
}

func TestBatchOfAForgottenProducerDoesNotOvertakeARefusedOne(t *testing.T) {
	t.Parallel()
	for name, refuseBatch := range map[string]func(*kafkaConnection){
		"producer memory": func(c *kafkaConnection) {
			limits := &c.leader.node.process.Limits
			defer func(original int) { limits.ProducerBytes = original }(limits.ProducerBytes)
			limits.ProducerBytes = 0
			c.requireResult(replica.ErrSequenceGap, 1, "a")
			c.requireResult(replica.ErrProducerMemory, 1, "a")
		},
		"not leader": func(c *kafkaConnection) {
			require.ErrorIs(c.t, c.sendRequest(c.second, c.buildRequest(1, "a")), ErrNotLeader)
		},
		"front end or another node": func(*kafkaConnection) {},
		"full table": func(c *kafkaConnection) {
			request := c.buildRequest(1, "a")
			for range appends.MaxRefusalCount + 1 {
				require.ErrorIs(c.t, c.sendRequest(c.second, request), ErrNotLeader)
				request.Group++
			}
			require.Equal(c.t, 1, findField(request.Stream, "refusals.entries").Len())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScenario(t).connectProducer()
			c.leader.getGroup().GetState().MaxExpiredProducerID = c.producerID
			refuseBatch(c)
			c.producerID++ // shares the connection
			c.requireResult(nil, 0, "other")
			c.producerID--
			c.requireResult(replica.ErrSequenceGap, 2, "b")
			c.requireResult(nil, 1, "a")
			c.requireResult(nil, 2, "b")
			c.requireConvergence("other", "a", "b")
		})
	}
}

func TestProducerContinuesInARecreatedTopic(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 1, "b")
		c.runFor(time.Minute)
	}
	c.requireResult(nil, 0, "a")
	c.executeCommand(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "topic"}})
	c.executeCommand(controller.Command{CreateTopic: &controller.CreateTopic{Name: "topic", GroupCount: 1, ReplicaCount: 3}})
	c.runFor(3 * time.Second)

	// Sequence 1 has gone to another node.
	c.requireResult(replica.ErrSequenceGap, 2, "c")
	c.requireResult(replica.ErrSequenceGap, 3, "d")
	c.requireResult(nil, 1, "b")
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 3, "d")
	}
	c.requireResult(nil, 2, "c")

	c.producerID = replica.NewProducerID(c.leader.node.GetClusterTime().Add(48*time.Hour), 0)
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 1, "issued after the deletion")
	}
}

// The producer's ID is one that the group may have forgotten, and the client repeats only its second batch.
func TestResendOfTheSecondBatchDoesNotOvertakeARefusedFirstOne(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.leader.getGroup().GetState().MaxExpiredProducerID = c.producerID
	require.ErrorIs(t, c.sendRequest(c.second, c.buildRequest(0, "a")), ErrNotLeader)
	c.requireResult(replica.ErrSequenceGap, 1, "b")
	c.requireResult(replica.ErrSequenceGap, 1, "b")
	c.requireResult(nil, 0, "a")
	c.requireResult(nil, 1, "b")
	c.requireConvergence("a", "b")
}

// connectRefusedProducer returns a producer that the group may have forgotten, and whose sequence 0 the leader has refused.
func connectRefusedProducer(t *testing.T) *kafkaConnection {
	c := newScenario(t).connectProducer()
	c.executeCommand(controller.Command{AlterSettings: &controller.AlterSettings{Set: map[string]string{"producer.expiry": "1s"}}})
	c.leader.getGroup().GetState().MaxExpiredProducerID = c.producerID
	limits := &c.leader.node.process.Limits
	defer func(original int) { limits.ProducerBytes = original }(limits.ProducerBytes)
	limits.ProducerBytes = 0
	c.requireResult(replica.ErrProducerMemory, 0, "a")
	return c
}

func TestResendOnAnotherConnectionDoesNotOvertakeARefusedBatch(t *testing.T) {
	t.Parallel()
	c := connectRefusedProducer(t)
	for range 3 {
		c.runFor(10 * time.Second)
		c.openAnother().requireResult(replica.ErrSequenceGap, 1, "b")
	}
	c.requireResult(nil, 0, "a")
	c.requireResult(nil, 1, "b")
	c.requireConvergence("a", "b")
}

func TestRefusedBatchBlocksAResendUnlessARecoveryMayHaveLostIt(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.leader.getGroup().GetState().MaxExpiredProducerID = c.producerID
	require.ErrorIs(t, c.sendRequest(c.second, c.buildRequest(0, "a")), ErrNotLeader)
	c.setClusterSetting("producer.expiry", "1s")
	c.runFor(2 * time.Second)
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 1, "b")
	}
	c.leader.getGroup().GetState().LastRecovery.Time++
	c.requireResult(nil, 1, "b")
}

func TestResendAfterARecoveryDoesNotOvertakeARefusedBatch(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.requireResult(nil, 0, "a")
	state := c.leader.getGroup().GetState()
	state.LastRecovery.Offset = state.NextOffset // sequence 1 is lost
	c.requireResult(replica.ErrSequenceGap, 2, "c")
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 3, "d")
	}
	c.requireResult(nil, 2, "c")
	c.requireResult(nil, 3, "d")
}

// The leader sees the same requests as from a client that has given up its first batch.
func TestOvertakenFirstBatchIsNeitherAcknowledgedNorWritten(t *testing.T) {
	t.Parallel()
	c := newScenario(t).connectProducer()
	c.leader.getGroup().GetState().MaxExpiredProducerID = c.producerID
	require.ErrorIs(t, c.sendRequest(c.second, c.openAnother().buildRequest(0, "a")), ErrNotLeader)
	c.requireResult(replica.ErrSequenceGap, 1, "b")
	c.requireResult(nil, 1, "b")
	for range 2 {
		c.requireResult(replica.ErrSequenceTooOld, 0, "a")
	}
	c.requireConvergence("b")
}

// resendAfterPermanentGaps returns the result of the resend of sequence 2, after sequence 1 has got
// replica.ErrPermanentGap errorCount times.
func resendAfterPermanentGaps(t *testing.T, errorCount int) error {
	c := connectRefusedProducer(t)
	for range 2 {
		c.requireResult(replica.ErrSequenceGap, 1, "b")
	}
	c.runFor(3 * time.Second)
	for range errorCount {
		c.requireResult(replica.ErrPermanentGap, 1, "b")
	}
	c.requireResult(replica.ErrSequenceGap, 2, "c")
	return c.sendRequest(c.leader, c.buildRequest(2, "c"))
}

func TestProducerContinuesAfterItGivesUpARefusedFirstBatch(t *testing.T) {
	t.Parallel()
	require.NoError(t, resendAfterPermanentGaps(t, 1))
}

func TestClientThatResendsAfterAPermanentGapSkipsNoSequence(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, resendAfterPermanentGaps(t, 2), replica.ErrSequenceGap)
}
