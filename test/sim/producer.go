package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

const (
	pipelineDepth  = 5
	appendTimeout  = 2 * time.Second
	requestTimeout = 3 * time.Second
	retryDelay     = 40 * time.Millisecond
)

type producerKind uint8

const (
	kafkaProducer producerKind = iota
	namedProducer
	plainProducer // not idempotent, so it never retries
	producerKindCount
	orderedKafkaProducer  // belongs to a kafkaClient, which checks the order of its appends
	transactionalProducer // belongs to a transactionClient
)

// appendModel is one batch, with all attempts to append it.
type appendModel struct {
	producer        *producer
	data            batch.Batch
	stream          *node.Stream // of the latest attempt
	epoch, sequence int64
	// possibleWriteCount is the number of attempts that have not been refused.
	possibleWriteCount int
	offset             int64 // -1 until the batch is committed
	groupCount         int   // with which a named producer mapped its key
	isRemapped         bool  // its group has promised never to commit it
	isFinished         bool
	attemptCount       int
	createdTime        time.Duration
	retryTime          time.Duration
	response           *node.AppendResult // to a kafkaClient's current attempt
	transaction        *transactionModel  // nil outside of one
}

type producer struct {
	cluster *cluster
	id      int64
	kind    producerKind
	group   ids.Group
	// target is kept until it fails a request, so a deposed leader still gets appends.
	target              *process
	stream              *node.Stream
	epoch, nextSequence int64
	window              []*appendModel
	lastCommitted       *appendModel
	lastAcknowledged    *appendModel // to a kafkaClient
	acknowledgedOffset  int64        // the highest base offset, or -1
	isPumpScheduled     bool
}

func (c *cluster) addProducer(kind producerKind, group ids.Group) *producer {
	p := &producer{cluster: c, id: int64(len(c.producers) + 1), kind: kind, group: group, acknowledgedOffset: -1}
	c.producers = append(c.producers, p)
	return p
}

func (c *cluster) drawRecords() []batch.Record {
	records := make([]batch.Record, drawElement(c.random, 1, 1, 2, 5))
	for i := range records {
		records[i].Key = fmt.Appendf(nil, "key%d", c.random.IntN(1+c.random.IntN(c.profile.keyCount)))
		if c.drawChance(0.15) {
			continue
		}
		valueBytes := c.random.IntN(c.profile.maxValueBytes)
		if c.getTime() < c.burstEnd {
			valueBytes = 2000
		}
		// The zeros after the random prefix make some blocks compressible.
		records[i].Value = make([]byte, valueBytes)
		for position, end := 0, c.random.IntN(2*valueBytes+1); position+8 <= min(end, valueBytes); position += 8 {
			binary.LittleEndian.PutUint64(records[i].Value[position:], c.random.Uint64())
		}
	}
	return records
}

// buildBatch encodes the next append. Its index in c.appends is the timestamp of the first record, and the
// largest, so that a deletion inside the batch changes the maximum. Some of the longer batches are compressed.
func (c *cluster) buildBatch(records []batch.Record) batch.Batch {
	index := len(c.appends)
	for i := range records {
		records[i].Timestamp = int64(max(0, index-i))
	}
	data, codec := batch.Build(records), index%(3*batch.CodecCount)
	if len(records) <= 2 || codec >= batch.CodecCount {
		return data
	}
	data, err := data.Compress(uint16(codec))
	if err != nil {
		panic(fmt.Sprintf("compress append %d with codec %d: %v", index, codec, err))
	}
	return data
}

// produce appends records, and retries until it knows the outcome. It returns nil if the pipeline is full.
func (p *producer) produce(records []batch.Record) *appendModel {
	if len(p.window) >= pipelineDepth {
		return nil
	}
	added := p.newAppend(records, p.nextSequence)
	p.nextSequence += int64(len(records))
	p.window = append(p.window, added)
	p.fillWindow()
	return added
}

// newAppend registers a batch with the model.
func (p *producer) newAppend(records []batch.Record, sequence int64) *appendModel {
	c := p.cluster
	added := &appendModel{producer: p, data: c.buildBatch(records), epoch: p.epoch, sequence: sequence, offset: -1, createdTime: c.getTime()}
	added.groupCount = 1 + c.getModel(p.group).addedGroupCount
	if p.kind == kafkaProducer || p.kind == orderedKafkaProducer {
		setProducerFields(added.data, p.id, added.epoch, added.sequence)
	}
	c.appends = append(c.appends, added)
	return added
}

func setProducerFields(data batch.Batch, id, epoch, sequence int64) {
	binary.BigEndian.PutUint64(data[43:], uint64(id))
	binary.BigEndian.PutUint16(data[51:], uint16(epoch))
	binary.BigEndian.PutUint32(data[53:], uint32(sequence))
	binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], castagnoliTable))
}

// bumpEpoch abandons the appends in flight, as a restarted client does.
func (p *producer) bumpEpoch() { p.epoch, p.nextSequence, p.window = p.epoch+1, 0, nil }

// fillWindow sends the appends that are due, in order.
func (p *producer) fillWindow() {
	c := p.cluster
	for len(p.window) > 0 && p.window[0].isFinished {
		p.window = p.window[1:]
	}
	if c.catalog.IsDeleted(p.group) {
		p.window = nil
	}
	if p.target == nil || p.target.isEnded {
		p.target, p.stream = c.findLeader(p.group), &node.Stream{}
	}
	for _, pending := range p.window {
		if p.target != nil && !pending.isFinished && c.getTime() >= pending.retryTime {
			p.sendAttempt(pending)
		}
	}
	if len(p.window) > 0 && !p.isPumpScheduled {
		p.isPumpScheduled = true
		c.scheduler.After(retryDelay, func() {
			p.isPumpScheduled = false
			if len(p.window) > 0 && p.window[0].attemptCount > 0 && c.getTime() >= p.window[0].retryTime {
				p.target = nil
			}
			p.fillWindow()
		})
	}
}

func (p *producer) sendAttempt(a *appendModel) {
	c, target := p.cluster, p.target
	a.attemptCount++
	a.possibleWriteCount++
	a.stream = p.stream
	a.retryTime, a.isFinished = c.getTime()+c.drawDuration(100*time.Millisecond, requestTimeout), p.kind == plainProducer
	request := &node.AppendRequest{Group: p.group, Batch: bytes.Clone(a.data), Fingerprint: a.computeFingerprints(), Stream: p.stream, Timeout: appendTimeout}
	if p.kind == namedProducer {
		request.Producer = a.buildNamedProducer(a.groupCount)
	}
	request.WaitForAdmission = p.kind == plainProducer && p.id%2 == 0
	finish := target.beginCall("append", func() { a.retryTime = 0 })
	request.Done = func(result node.AppendResult) {
		finish()
		// The model learns of the commit at the end of the node's batch.
		c.scheduler.After(c.profile.networkDelay+p.sendResponse(target), func() { p.handleResult(a, target, result) })
	}
	target.observeAppend(request)
	target.node.Append(request)
}

func (a *appendModel) computeFingerprints() batch.Fingerprints {
	fingerprints, err := batch.Validate(a.data, false)
	if err != nil {
		panic(err)
	}
	return fingerprints
}

func (a *appendModel) buildNamedProducer(groupCount int) *replica.NamedProducer {
	return &replica.NamedProducer{Name: a.producer.getName(), Epoch: a.epoch, Sequence: a.sequence, Fingerprint: uint64(a.data.GetChecksum()), GroupCount: groupCount}
}

func (p *producer) getName() string { return fmt.Sprintf("producer%d", p.id) }

// checkResult compares the result of one attempt with the model.
func (p *producer) checkResult(a *appendModel, source *process, result node.AppendResult) {
	c, m, err := p.cluster, p.cluster.getModel(p.group), result.Err
	switch {
	case err == nil && result.BaseOffset != a.offset:
		c.fail(checkDurability, "node %d acknowledged %v at offset %d", source.config.ID, a, result.BaseOffset)
	case errors.Is(err, replica.ErrDuplicate) && a.offset < 0:
		c.fail(checkDurability, "node %d reported %v as a duplicate", source.config.ID, a)
	case p.kind != orderedKafkaProducer && (errors.Is(err, replica.ErrSequenceConflict) || errors.Is(err, replica.ErrSequenceReused)),
		errors.Is(err, replica.ErrProducerOwner), errors.Is(err, replica.ErrFencedEpoch) && a.epoch == p.epoch:
		c.fail(checkAtMostOnce, "node %d refused %v: %v", source.config.ID, a, err)
	case err == nil && result.IsDuplicate:
		c.counts["retry deduplicated"]++
		fallthrough
	case err == nil:
		m.visibleOffset, p.acknowledgedOffset = max(m.visibleOffset, a.offset+a.data.GetOffsetCount()), max(p.acknowledgedOffset, a.offset)
	case errors.Is(err, node.ErrOutcomeUnknown):
		c.counts["append with unknown outcome"]++
	default:
		if a.possibleWriteCount--; a.possibleWriteCount == 0 && a.offset >= 0 {
			c.fail(checkAtMostOnce, "every attempt of %v was refused, the last by node %d: %v", a, source.config.ID, err)
		}
	}
}

func (p *producer) handleResult(a *appendModel, source *process, result node.AppendResult) {
	c, err := p.cluster, result.Err
	p.checkResult(a, source, result)
	if c.drawChance(c.profile.responseLossRate) && !c.isLoadStopped {
		return
	}
	a.retryTime = c.getTime() + retryDelay/2
	if err == nil || slices.ContainsFunc([]error{replica.ErrDuplicate, replica.ErrSequenceTooOld, replica.ErrStaleGroupCount}, func(final error) bool { return errors.Is(err, final) }) {
		a.isFinished = true
		p.fillWindow()
	} else if errors.Is(err, node.ErrNotLeader) && p.target == source {
		p.target = nil
	}
}

func (a *appendModel) String() string {
	return fmt.Sprintf("append %d (group %d, producer %d, epoch %d, sequence %d, committed at offset %d)",
		a.data.GetMaxTimestamp(), a.producer.group, a.producer.id, a.epoch, a.sequence, a.offset)
}

// recordCommittedAppend checks a batch that a data group has just committed.
func (c *cluster) recordCommittedAppend(m *groupModel, data batch.Batch) {
	const checksumPosition = 17
	a := c.appends[data.GetMaxTimestamp()]
	p, previous := a.producer, a.producer.lastCommitted
	isInOrder := p.kind != kafkaProducer || a.sequence == 0
	if previous != nil && (p.kind == kafkaProducer || p.kind == namedProducer) && a.epoch <= previous.epoch {
		expected := previous.sequence + previous.data.GetOffsetCount()
		isInOrder = a.epoch == previous.epoch && (a.sequence == expected || p.kind == namedProducer && a.sequence > expected)
	}
	if previous != nil && p.kind == plainProducer && a.stream == previous.stream {
		isInOrder = a.data.GetMaxTimestamp() > previous.data.GetMaxTimestamp() // the order of creation
	}
	switch {
	case p.group != m.id || !bytes.Equal(data[checksumPosition:], a.data[checksumPosition:]):
		c.fail(checkAtMostOnce, "group %d commits at offset %d a batch that differs from %v", m.id, data.GetBaseOffset(), a)
	case a.offset >= 0:
		c.fail(checkAtMostOnce, "%v is committed again at offset %d", a, data.GetBaseOffset())
	case a.possibleWriteCount == 0 || a.isRemapped:
		c.fail(checkAtMostOnce, "%v was refused, and is committed at offset %d", a, data.GetBaseOffset())
	case !isInOrder:
		c.fail(checkAtMostOnce, "%v is committed out of order, after %v", a, previous)
	}
	a.offset, p.lastCommitted = data.GetBaseOffset(), a
	c.counts["append committed"]++
}
