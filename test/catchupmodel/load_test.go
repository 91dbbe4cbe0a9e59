package catchupmodel

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// acknowledgementBytes is the size of a response to an append, and about what a request adds to its batch.
const acknowledgementBytes = 80

// maxInflightBatchCount is what a Kafka producer may have in flight to one partition.
const maxInflightBatchCount = 5

// producerStream is one idempotent producer in one group. Its ID is 0 before its first batch.
type producerStream struct {
	id            uint64
	sequence      uint32
	inflightCount int
	waiting       []waitingAppend
}

type waitingAppend struct {
	records []batch.Record
	done    func()
}

type streamKey struct {
	producerIndex int
	group         ids.Group
}

// stampBatch writes the producer fields of Kafka's batch header.
func (p *producerStream) stampBatch(data batch.Batch) {
	binary.BigEndian.PutUint64(data[43:], p.id)
	binary.BigEndian.PutUint16(data[51:], 0)
	binary.BigEndian.PutUint32(data[53:], p.sequence)
	binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
	p.sequence += uint32(data.GetRecordCount())
}

// appendRecords sends one batch for a key drawn from a Zipf distribution, and retries it until it is acknowledged.
func (c *cluster) appendRecords(recordCount int, done func()) {
	keyIndex, _ := slices.BinarySearch(c.cumulativeShares, c.random.Float64()*c.cumulativeShares[len(c.cumulativeShares)-1])
	records := make([]batch.Record, recordCount)
	for index := range records {
		c.recordCount++
		key := c.recordCount
		if c.hasRepeatedKeys {
			key = uint64(keyIndex)
		} else if c.keySpace > 0 {
			key = c.random.Uint64N(c.keySpace)
		}
		records[index] = batch.Record{Key: binary.AppendUvarint(nil, key), Value: make([]byte, c.recordBytes)}
		_, _ = c.source.Read(records[index].Value[:c.randomBytes]) // never fails
	}
	groupCount := cmp.Or(c.busyGroupCount, c.groupCount)
	key := streamKey{keyIndex, c.groups[keyIndex%groupCount]}
	if c.producerCount > 0 && c.producerCount != c.keyCount {
		key.producerIndex = (keyIndex%groupCount + keyIndex/groupCount) % c.producerCount // as in the load generator
	}
	if c.streams[key] == nil {
		c.streams[key] = &producerStream{}
	}
	c.pendingCount++
	c.streams[key].waiting = append(c.streams[key].waiting, waitingAppend{records, done})
	c.sendWaitingAppends(key.group, c.streams[key])
}

// sendWaitingAppends merges single records that have waited for a batch in flight, as the load generator does.
func (c *cluster) sendWaitingAppends(group ids.Group, stream *producerStream) {
	const maxMergeCount = 64
	for len(stream.waiting) > 0 && (c.producerCount == 0 || c.isUnlimited || stream.inflightCount < maxInflightBatchCount) {
		merged := stream.waiting[:1]
		if len(merged[0].records) == 1 {
			merged = stream.waiting[:min(len(stream.waiting), maxMergeCount)]
		}
		stream.waiting = stream.waiting[len(merged):]
		var records []batch.Record
		for _, request := range merged {
			records = append(records, request.records...)
		}
		data := batch.Build(records)
		if c.isIdempotent && !c.isUnlimited {
			c.batchCount++
			stream.id = cmp.Or(stream.id, c.batchCount)
			stream.stampBatch(data)
		}
		// After a refusal, the stream continues as a new producer, so that no batch waits for a missing sequence number.
		rebuild := func() batch.Batch { stream.id, stream.sequence = 0, 0; return batch.Build(records) }
		stream.inflightCount++
		c.sendBatch(group, data, rebuild, func() {
			stream.inflightCount--
			for _, request := range merged {
				c.pendingCount--
				request.done()
			}
			c.sendWaitingAppends(group, stream)
		})
	}
}

func (c *cluster) getLeader(group ids.Group) *machine {
	return c.machines[max(c.machines[0].node.GetGroupView(group).Leader, 1)-1]
}

func (c *cluster) sendBatch(group ids.Group, data batch.Batch, rebuild func() batch.Batch, done func()) {
	retryLater := func() {
		data := rebuild()
		c.clock.After(20*time.Millisecond, func() { c.sendBatch(group, data, rebuild, done) })
	}
	leader := c.getLeader(group)
	c.runAt(leader.ingress.enqueueBytes(c.clock.Now(), len(data)+acknowledgementBytes, c.getLinkRate())+c.oneWayDelay, func() {
		if leader.node == nil {
			retryLater()
			return
		}
		leader.node.Append(&node.AppendRequest{
			Group: group, Batch: data, Timeout: time.Minute, WaitForAdmission: c.isIdempotent,
			Done: func(result node.AppendResult) {
				if result.Err != nil {
					retryLater()
					return
				}
				// The tailing consumers get the batch over the link that carries the acknowledgement.
				c.runAt(leader.egress.enqueueBytes(c.clock.Now(), c.tailCount*len(data)+acknowledgementBytes, c.getLinkRate())+c.oneWayDelay, done)
			},
		})
	})
}

// runLiveLoad sends appends at Poisson times until isDone, and then waits for their acknowledgements.
func (c *cluster) runLiveLoad(description string, isDone func() bool) {
	isRunning := true
	var sendNext func()
	sendNext = func() {
		if !isRunning {
			return
		}
		sendTime := c.clock.Now()
		c.appendRecords(c.batchRecordCount, func() { c.recordLatency(sendTime) })
		meanGap := getTransferTime(int64(c.batchRecordCount*c.recordBytes), c.liveBytesPerSecond)
		c.clock.After(drawExponential(c.random, meanGap), sendNext)
	}
	sendNext()
	c.waitUntil(description, isDone)
	isRunning = false
	c.waitUntil("all appends are acknowledged", func() bool { return c.pendingCount == 0 })
}

func (c *cluster) recordLatency(sendTime time.Duration) {
	if sendTime < c.restartTime-latencyWindow {
		return
	}
	window := int((sendTime - c.restartTime + latencyWindow) / latencyWindow)
	for len(c.latencies) <= window {
		c.latencies = append(c.latencies, nil)
	}
	c.tracedLatencies = append(c.tracedLatencies, c.clock.Now()-sendTime)
	c.latencies[window] = append(c.latencies[window], c.clock.Now()-sendTime)
}

// preloadBacklog appends backlogBytes without hardware limits.
func (c *cluster) preloadBacklog() {
	const batchRecordCount, senderCount = 64, 16
	c.isUnlimited = true
	remainingBytes := c.backlogBytes
	var sendNext func()
	sendNext = func() {
		if remainingBytes > 0 {
			remainingBytes -= batchRecordCount * c.recordBytes
			c.appendRecords(batchRecordCount, sendNext)
		}
	}
	for range senderCount {
		sendNext()
	}
	c.waitUntil("the preload is acknowledged", func() bool { return c.pendingCount == 0 })
	c.clock.RunFor(3 * time.Second)
	c.isUnlimited = false
}
