package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/auth"
	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/memory"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

const (
	// One waiting batch delays every later response of its connection, so a client's timeout is capped.
	minAppendTimeout = 100 * time.Millisecond
	maxAppendTimeout = 10 * time.Second
	// unacknowledgedTimeout applies to acks=0, which has no response to delay and is lost at the timeout.
	unacknowledgedTimeout = 2 * time.Minute
	// partitionOverheadBytes is charged per batch for its bookkeeping and its response.
	partitionOverheadBytes = 512
)

var (
	errOldProduceVersion = refuse(kerr.UnsupportedVersion, "Produce versions below 3 are not supported")
	errInvalidAcks       = refuse(kerr.InvalidRequiredAcks, "acks must be -1, 0 or 1")
)

// produce is a Produce request from its admission until its response is written.
type produce struct {
	connection      *connection
	header          requestHeader
	acks            int16
	clientID        string
	transactionalID string // empty if the request has none
	reserved        memory.Reservation
	frameBytes      int
	throttleTime    time.Duration // by the client's quota
	// copyBytes are reserved during admission for copies of batches, and expandedBytes for decompressed batches.
	copyBytes, expandedBytes int
	recordErrorCount         int          // of all partitions
	permit                   *auth.Permit // of the topic that is being admitted
	// pendingCount counts the batches that the node has yet to complete, plus one during admission.
	pendingCount atomic.Int32
	partitions   []producePartition
	storage      [1]producePartition // backs partitions in the common case

	// Guarded by the connection's responseQueue.
	isComplete bool
	next       *produce
}

type producePartition struct {
	topicKey    string // the name, or from minTopicIDProduceVersion on the bytes of the ID
	index       int32
	recordCount int32
	records     []byte // only during admission
	group       ids.Group
	result      node.AppendResult
	appendTime  int64 // -1 unless this request wrote the batch with LogAppendTime
}

// admitProduce validates a request and queues its batches for submitAppends. It takes over reserved.
func (c *connection) admitProduce(frame []byte, reserved memory.Reservation) error {
	if !c.hasProduced {
		c.hasProduced = true
		c.needsMetadataRefresh.Store(false)
	}
	c.server.metrics.produceRequests.Inc()
	header, d := c.readHeader(frame)
	p := &produce{connection: c, header: header, clientID: c.clientID, reserved: reserved, frameBytes: len(frame)}
	timeout, err := p.decode(&d)
	if len(c.refused) >= maxRefusedSequences {
		err = fmt.Errorf("%w: %d refused batches were not sent again", errBadRequest, len(c.refused))
	}
	if err != nil {
		p.reserved.Release()
		return err
	}
	// The batches of several partitions are copied. That is counted unless it is small, and therefore brief.
	if len(p.partitions) > 1 && p.getCost() > maxSmallRequestBytes {
		p.copyBytes = p.frameBytes
		p.reserved.ForceResize(p.getCost() + p.copyBytes)
	}
	var requestErr error
	switch {
	case header.version < 3:
		requestErr = errOldProduceVersion
	case p.acks < -1 || p.acks > 1:
		requestErr = errInvalidAcks
	case p.transactionalID != "":
		requestErr = c.checkTransactionalProduce(p)
	}

	throttleTime := c.server.config.Quotas.Charge(c.getQuotaClient(controller.Produced), len(frame))
	p.throttleTime = throttleTime
	p.pendingCount.Store(1)
	isQueueFull := c.responses.push(p)
	var topic *controller.Topic
	var topicErr error
	var topicKey string
	var absent []*producePartition
	for index := range p.partitions {
		partition := &p.partitions[index]
		if index == 0 || partition.topicKey != topicKey {
			p.permit = c.principal.NewPermit()
			switch topic, topicErr = p.findTopic(partition.topicKey, requestErr); {
			case topic == nil:
				topicKey = strings.Clone(partition.topicKey)
			case p.hasTopicIDs():
				topicKey = kbin.UnsafeString(topic.ID[:]) // the catalog is immutable
			default:
				topicKey = topic.Name
			}
			p.addRights(topic)
		}
		partition.topicKey = topicKey // must not keep the frame alive
		if partition.group, err = getGroup(topic, topicErr, partition.index); err == nil {
			err = c.queueAppend(p, partition, topic, timeout)
		}
		if err != nil {
			partition.result.Err = c.refuseBatch(partition, err)
			if _, isAbsent := errors.AsType[*localAbsence](err); isAbsent {
				absent = append(absent, partition)
			}
		}
		partition.records = nil
	}
	if p.expandedBytes > 0 {
		isQueueFull = c.responses.addCost(p.expandedBytes)
	}
	if p.copyBytes > 0 {
		p.reserved.ForceResize(p.getCost())
	}
	if len(absent) > 0 {
		c.confirmAbsentPartitions(absent)
	}
	p.completeOne()

	if isQueueFull {
		c.prepareToBlock()
		c.beginServerWait()
		c.responses.waitForRoom()
		c.endServerWait()
	}
	c.waitForQuota(controller.Produced, throttleTime)
	return nil
}

// decode reads the whole request before any of it is admitted, so that a malformed one writes nothing.
func (p *produce) decode(d *decoder) (timeout time.Duration, err error) {
	d.isFlexible = p.header.version >= 9
	d.skipTags()
	if p.header.version >= 3 {
		p.transactionalID = strings.Clone(d.readNullableString())
	}
	p.acks = d.Int16()
	if timeout = clampTimeout(d.Int32(), minAppendTimeout, maxAppendTimeout); p.acks == 0 {
		timeout = unacknowledgedTimeout
	}
	p.partitions = p.storage[:0]
	for topicCount := d.readArrayLength(); topicCount > 0 && d.Ok(); topicCount-- {
		topicKey := d.readTopicKey(p.header.version)
		partitionCount := d.readArrayLength()
		if len(p.partitions)+partitionCount > maxProducePartitions {
			return 0, fmt.Errorf("%w: Produce has more than %d partitions", errBadRequest, maxProducePartitions)
		}
		for ; partitionCount > 0 && d.Ok(); partitionCount-- {
			partition := producePartition{topicKey: topicKey, index: d.Int32(), records: d.readNullableBytes(), appendTime: -1}
			partition.recordCount = getDeclaredRecordCount(partition.records)
			p.partitions = append(p.partitions, partition)
			d.skipTags()
		}
		d.skipTags()
	}
	if len(p.partitions) > len(p.storage) {
		clear(p.storage[:]) // its outdated copy would keep the frame alive
	}
	if d.skipTags(); !d.Ok() || len(d.Src) > 0 {
		return 0, fmt.Errorf("%w: Produce version %d is malformed", errBadRequest, p.header.version)
	}
	return timeout, nil
}

// readTopicKey returns a producePartition.topicKey that points into the frame.
func (d *decoder) readTopicKey(produceVersion int16) string {
	if produceVersion >= minTopicIDProduceVersion {
		return kbin.UnsafeString(d.Span(topicIDBytes))
	}
	return d.readNullableString()
}

// getDeclaredRecordCount needs only the header of an unvalidated batch. It returns at least 1.
func getDeclaredRecordCount(records []byte) int32 {
	if len(records) < batch.HeaderBytes {
		return 1
	}
	return max(1, int32(batch.Batch(records).GetRecordCount()))
}

// addRights completes the permit of the batches for topic, which may be nil.
func (p *produce) addRights(topic *controller.Topic) {
	if topic != nil {
		p.permit.AddRight(auth.Produce, controller.TopicResource, topic.Name)
	}
	if p.transactionalID != "" {
		p.permit.AddRight(auth.Produce, controller.TransactionalIDResource, p.transactionalID)
	}
}

func (p *produce) hasTopicIDs() bool { return p.header.version >= minTopicIDProduceVersion }

func (p *produce) findTopic(topicKey string, requestErr error) (*controller.Topic, error) {
	c := p.connection
	if requestErr != nil || !p.hasTopicIDs() {
		return c.findProduceTopic(topicKey, requestErr)
	}
	var id [topicIDBytes]byte
	copy(id[:], topicKey)
	topic, err := c.findProduceTopic(c.server.getTopicName(id))
	if err == nil && topic.ID != id {
		return nil, errCatalogLoading // recreated between the two lookups
	}
	return topic, err
}

func (c *connection) findProduceTopic(name string, requestErr error) (*controller.Topic, error) {
	if requestErr != nil {
		return nil, requestErr
	}
	if controller.IsInternalTopic(name) {
		return nil, errInternalTopic
	}
	return c.findTopic(auth.Produce, name)
}

func (c *connection) queueAppend(p *produce, partition *producePartition, topic *controller.Topic, timeout time.Duration) error {
	if followsRefusal, isResend := c.refused.findOrder(partition); followsRefusal && !isResend {
		return replica.ErrSequenceGap
	}
	records, fingerprint, err := p.prepareBatch(partition.records, c.server.node.GetGroupConfig(topic, partition.group))
	var settingsErr error
	switch _, _, isIdempotent := identifyBatch(partition); {
	case err != nil && isIdempotent && p.acks != 0:
		// An earlier attempt may have been stored under other settings, or within the timestamp limits.
		var formatErr error
		if records, fingerprint, formatErr = p.prepareBatch(partition.records, &unrestrictedConfig); formatErr != nil {
			return err
		}
		settingsErr = c.refuseBatch(partition, err)
	case err != nil:
		return err
	case c.takeProduceNotice(records):
		return errFailureNotice
	default:
		c.refused.recordAdmission(partition)
	}
	// sarama and KafkaJS take the time again for a retry, which must not even be refused: KafkaJS may then renumber it.
	fingerprint.HasStableTimestamps = c.hasTrait(repeatsTimestamps)
	fingerprint.HasUniqueSequences = c.hasTrait(neverReusesSequences)
	p.pendingCount.Add(1)
	c.pendingAppends = append(c.pendingAppends, &node.AppendRequest{
		Group:            partition.group,
		Batch:            records,
		Fingerprint:      fingerprint,
		SkippedSequence:  c.getSkippedSequence(partition),
		Refusal:          settingsErr,
		Permit:           p.permit,
		Owner:            c.principal.Owner,
		TransactionalID:  p.transactionalID,
		JoinsTransaction: p.header.version >= minJoiningProduceVersion,
		Stream:           &c.appendStream,
		Timeout:          timeout,
		WaitForAdmission: p.acks == 0,
		Done: func(result node.AppendResult) {
			partition.result = result
			if result.Err == nil && !result.IsDuplicate && records.HasLogAppendTime() {
				partition.appendTime = records.GetMaxTimestamp()
			}
			p.completeOne()
		},
	})
	return nil
}

// submitAppends passes the queued batches to the node. It runs before the connection's reader waits for
// anything, so all requests of one read cost one handoff to the node's loop.
func (c *connection) submitAppends() {
	if len(c.pendingAppends) > 0 {
		c.server.node.Append(c.pendingAppends...)
		clear(c.pendingAppends)
		c.pendingAppends = c.pendingAppends[:0]
	}
}

// completeOne usually runs on the node's loop.
func (p *produce) completeOne() {
	if p.pendingCount.Add(-1) == 0 {
		c := p.connection
		p.reserved.Release()
		if c.responses.markComplete(p) {
			c.server.scheduleWrite(c)
		}
	}
}

func (p *produce) getCost() int {
	return p.frameBytes + p.expandedBytes + partitionOverheadBytes*(1+len(p.partitions))
}

func (p *produce) encodeResponse(e *encoder) {
	version := p.header.version
	e.beginResponse(p.header.correlationID, version >= 9)
	topicCount := 0
	for rest := p.partitions; len(rest) > 0; rest = rest[countSameTopic(rest):] {
		topicCount++
	}
	e.writeLength(topicCount)
	var hints leaderHints
	for rest := p.partitions; len(rest) > 0; {
		partitionCount := countSameTopic(rest)
		if p.hasTopicIDs() {
			e.data = append(e.data, rest[0].topicKey...)
		} else {
			e.writeString(rest[0].topicKey)
		}
		e.writeLength(partitionCount)
		for index := range partitionCount {
			p.encodePartition(e, &rest[index], &hints)
		}
		e.writeNoTags()
		rest = rest[partitionCount:]
	}
	if version >= 1 {
		e.writeInt32(convertThrottleTime(max(p.throttleTime, p.getRetryDelay())))
	}
	hints.writeEndpointsTag(p.connection, e)
	e.endResponse()
}

// getRetryDelay returns how long the client should pause all its partitions on this node. That is 0 unless a batch has
// expired in the admission queue, behind which they have all waited anyway.
func (p *produce) getRetryDelay() (delay time.Duration) {
	for index := range p.partitions {
		delay = max(delay, p.partitions[index].result.RetryDelay)
	}
	return delay
}

func countSameTopic(partitions []producePartition) int {
	count := 1
	for count < len(partitions) && partitions[count].topicKey == partitions[0].topicKey {
		count++
	}
	return count
}

func (p *produce) encodePartition(e *encoder, partition *producePartition, hints *leaderHints) {
	server, version, result := p.connection.server, p.header.version, partition.result
	code := getAppendErrorCode(result.Err)
	if errors.Is(result.Err, replica.ErrSequenceTooOld) {
		code = p.connection.getProfile().unverifiableRetryError.Code
	}
	if code != 0 {
		code = cmp.Or(p.connection.getProduceTimeoutCode(result.Err), code)
		server.metrics.countProduceError(code)
		result.BaseOffset, result.LogStart = -1, -1
	}
	e.writeInt32(partition.index)
	e.writeInt16(code)
	e.writeInt64(result.BaseOffset)
	if version >= 2 {
		e.writeInt64(partition.appendTime)
	}
	if version >= 5 {
		e.writeInt64(result.LogStart)
	}
	if version >= 8 {
		e.writeRecordErrors(result.Err)
		e.writeNullableString(getMessage(result.Err))
	}
	isRedirect := code == kerr.NotLeaderForPartition.Code && partition.group != 0
	if isRedirect {
		server.noteRedirect()
		p.connection.redirects.addRedirect(server.uptime.Load())
	}
	if version >= 10 && (isRedirect && !p.connection.takeRefreshRequest() || code == 0 && p.connection.takeHintNotice(hints)) {
		hints.writeLeaderTag(server, e, 0, partition.group)
	} else {
		e.writeNoTags()
	}
}
