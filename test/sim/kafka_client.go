package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// kafkaClient behaves as the stock clients do, where producer sends its retries in any order. It addresses
// partition 0 of a topic by name, and after a failure resends from its oldest batch. Like franz-go 1.20, it may
// abandon its batches and give their sequences to new records.
type kafkaClient struct {
	// producer is replaced with the topic's group. Its window, epoch and target are this client's.
	*producer
	topic string
	// round increases whenever the client stops waiting for the responses to window[:sentCount].
	round, sentCount int
	isPipelining     bool // the last response was a success
	progressTime     time.Duration
	// hasFingerprints means that the group stores one for every batch in the window.
	hasFingerprints bool
}

func (c *cluster) startKafkaClient() {
	k := &kafkaClient{producer: &producer{cluster: c}}
	c.kafkaClient = k
	c.repeatAction(2*c.profile.appendInterval, k.addBatch)
	c.repeatAction(c.profile.duration/20, func() {
		k.addBatch()
		k.abandonBatches()
	})
	k.pollConnection()
}

// recreateTopic deletes the client's topic, and creates it again with the same name.
func (c *cluster) recreateTopic() {
	if c.catalog.Topics[c.kafkaClient.topic] != nil {
		c.executeCommand(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: c.kafkaClient.topic}})
		c.scheduler.After(c.drawDuration(50*time.Millisecond, time.Second), c.createRandomTopic)
	}
}

// chooseNewTopicName prefers the name of the client's topic, if that is deleted.
func (c *cluster) chooseNewTopicName() string {
	if k := c.kafkaClient; k != nil && k.topic != "" && c.catalog.Topics[k.topic] == nil && c.catalog.GetNameReleaseTime(k.topic) != 0 {
		return k.topic
	}
	return fmt.Sprintf("topic%d", c.catalog.NextGroup)
}

// findUnfinishedWork returns "" if every batch for an existing topic has an outcome. k may be nil.
func (k *kafkaClient) findUnfinishedWork() string {
	if k == nil || len(k.window) == 0 || k.cluster.catalog.Topics[k.topic] == nil {
		return ""
	}
	return fmt.Sprintf("the Kafka client has no outcome for %v", k.window[0])
}

func (k *kafkaClient) addBatch() {
	if c := k.cluster; k.group != 0 && len(k.window) < pipelineDepth {
		records := c.drawRecords()
		records[0].Value = fmt.Append(nil, len(c.appends)) // equal content at a reused sequence would be a retry
		k.window = append(k.window, k.newAppend(records, k.nextSequence))
		k.nextSequence += int64(len(records))
		k.sendBatches()
	}
}

func (k *kafkaClient) abandonBatches() {
	if len(k.window) > 0 && k.hasFingerprints {
		k.nextSequence, k.window = k.window[0].sequence, nil
		k.closeConnection()
	}
}

func (k *kafkaClient) endRound() { k.round, k.sentCount, k.isPipelining = k.round+1, 0, false }

func (k *kafkaClient) closeConnection() {
	k.endRound()
	k.target = nil
}

func (k *kafkaClient) pollConnection() {
	c := k.cluster
	c.scheduler.After(retryDelay, k.pollConnection)
	k.refreshMetadata()
	if k.target != nil && (k.target.isEnded || k.sentCount > 0 && c.getTime() > k.progressTime+requestTimeout) {
		k.closeConnection()
	}
	if k.target == nil && len(k.window) > 0 {
		k.target, k.stream = c.findLeader(k.group), &node.Stream{}
		if k.target != nil && !k.hasFingerprints && c.drawChance(0.5) {
			k.sendAllButOldestBatch()
		}
	}
	k.sendBatches()
}

// sendAllButOldestBatch acts as Java does when its oldest batch has gone to a former leader. Java reuses no sequence,
// so this requires that no batch has been abandoned in the group.
func (k *kafkaClient) sendAllButOldestBatch() {
	for _, a := range k.window[1:] {
		k.sendBatch(a)
	}
	k.endRound()
}

// refreshMetadata moves the window, with its sequences, to the topic's current group.
func (k *kafkaClient) refreshMetadata() {
	c, previous := k.cluster, k.producer
	if k.topic == "" {
		k.topic = c.drawTopicName()
	}
	topic := c.catalog.Topics[k.topic]
	if topic == nil || topic.Groups[0] == k.group {
		return
	}
	k.endRound()
	k.hasFingerprints = false
	k.producer = &producer{
		cluster: c, kind: orderedKafkaProducer, group: topic.Groups[0], acknowledgedOffset: -1,
		epoch: previous.epoch, nextSequence: previous.nextSequence,
	}
	for _, a := range previous.window {
		var records []batch.Record
		c.visitRecords(a.data, func(record *batch.Record) {
			records = append(records, batch.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
		})
		k.window = append(k.window, k.newAppend(records, a.sequence))
	}
}

func (k *kafkaClient) sendBatches() {
	for k.target != nil && k.sentCount < len(k.window) && (k.sentCount == 0 || k.isPipelining) {
		if k.sentCount == 0 {
			k.progressTime = k.cluster.getTime()
		}
		k.sendBatch(k.window[k.sentCount])
		k.sentCount++
	}
}

func (k *kafkaClient) sendBatch(a *appendModel) {
	c, target, round := k.cluster, k.target, k.round
	a.possibleWriteCount++
	a.response = nil
	finish := target.beginCall("append", func() {})
	target.node.Append(&node.AppendRequest{
		Group: k.group, Batch: bytes.Clone(a.data), Fingerprint: a.computeFingerprints(), Stream: k.stream, Timeout: appendTimeout,
		Done: func(result node.AppendResult) {
			finish()
			c.scheduler.After(c.profile.networkDelay, func() {
				if a.producer.checkResult(a, target, result); round == k.round {
					a.response = &result
					k.readResponses()
				}
			})
		},
	})
}

// readResponses takes the responses in the order of their requests.
func (k *kafkaClient) readResponses() {
	c := k.cluster
	for k.sentCount > 0 && k.window[0].response != nil {
		switch a := k.window[0]; {
		case c.drawChance(c.profile.responseLossRate) && !c.isLoadStopped, errors.Is(a.response.Err, node.ErrNotLeader):
			k.closeConnection()
		case a.response.Err == nil:
			k.completeOldestBatch()
		case errors.Is(a.response.Err, replica.ErrSequenceConflict):
			k.bumpEpoch()
			k.endRound()
		case errors.Is(a.response.Err, replica.ErrSequenceTooOld) && !k.hasFingerprints && k.isDeletedOrCompacted(a):
			k.window = slices.Delete(k.window, 0, 1) // a final error: retention or compaction has left nothing to compare
			k.endRound()
		case errors.Is(a.response.Err, replica.ErrPermanentGap):
			c.fail(checkAtMostOnce, "%v makes its client renumber its batches: %v", a, a.response.Err)
		default:
			if errors.Is(a.response.Err, replica.ErrSequenceReused) {
				c.counts["sequence reused"]++
			}
			k.endRound()
		}
	}
}

// isDeletedOrCompacted reports whether a was committed, and retention or compaction may have removed a record of it.
func (k *kafkaClient) isDeletedOrCompacted(a *appendModel) bool {
	m := k.cluster.getModel(k.group)
	for index := range a.data.GetOffsetCount() {
		if a.offset >= 0 && m.isRemovable(a.offset+index, m.getNextOffset()) {
			return true
		}
	}
	return false
}

func (k *kafkaClient) completeOldestBatch() {
	c, a := k.cluster, k.window[0]
	if previous := k.lastAcknowledged; previous != nil && a.offset < previous.offset {
		c.fail(checkAtMostOnce, "%v has overtaken %v", a, previous)
	} else if previous == nil && a.sequence > 0 {
		c.counts["producer continued in a recreated topic"]++
	}
	k.lastAcknowledged, k.window = a, slices.Delete(k.window, 0, 1)
	k.sentCount--
	k.isPipelining, k.progressTime = true, c.getTime()
	if r := k.target.getReplica(k.group); r != nil && len(k.window) == 0 {
		k.hasFingerprints = r.GetState().GetClusterVersion() >= version.Cluster3
	}
}
