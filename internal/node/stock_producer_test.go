package node

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
)

// producerFleet models idempotent Kafka producers with franz-go's pipelining, retries and throttling.
type producerFleet struct {
	scenario    *scenario
	groups      []ids.Group
	random      *rand.Rand
	values      *rand.ChaCha8
	timeout     time.Duration
	connections [][]*fleetConnection // by producer, and by the index of the member

	recordsPerSecond           float64
	pendingCount, refusalCount int
	latencies                  []time.Duration
}

// fleetConnection has at most five requests in flight, and one batch per group.
type fleetConnection struct {
	Stream
	fleet      *producerFleet
	member     *testMember
	producerID int64
	partitions map[ids.Group]*fleetPartition
	ready      []*fleetPartition
	requests   []*fleetRequest
	resumeTime time.Duration
}

type fleetPartition struct {
	group     ids.Group
	sequence  int
	sendTimes []time.Duration // of the unacknowledged records
	sentCount int             // of those, in the batch that must be repeated unchanged
	batch     batch.Batch
	result    AppendResult
}

type fleetRequest struct {
	partitions   []*fleetPartition
	pendingCount int
}

const fleetValueBytes, fleetRetryBackoff = 930, 250 * time.Millisecond

func (s *scenario) startProducerFleet(groups []ids.Group, producerCount int, recordsPerSecond float64) *producerFleet {
	f := &producerFleet{
		scenario: s, groups: groups, random: rand.New(rand.NewPCG(uint64(groups[0]), 1)), timeout: 2 * time.Second,
		values: rand.NewChaCha8([32]byte{byte(groups[0])}), recordsPerSecond: recordsPerSecond,
	}
	for range producerCount {
		producerID := s.leader.node.AllocateProducerID()
		var connections []*fleetConnection
		for _, m := range s.members {
			connections = append(connections, &fleetConnection{fleet: f, member: m, producerID: producerID, partitions: map[ids.Group]*fleetPartition{}})
		}
		f.connections = append(f.connections, connections)
	}
	f.produceRecord()
	return f
}

func (f *producerFleet) produceRecord() {
	scheduler, id := f.scenario.scheduler, f.groups[f.random.IntN(len(f.groups))]
	scheduler.After(time.Duration(f.random.ExpFloat64()/f.recordsPerSecond*float64(time.Second)), f.produceRecord)
	c := f.connections[f.random.IntN(len(f.connections))][f.scenario.leader.node.GetGroupView(id).Leader-1]
	if c.partitions[id] == nil {
		c.partitions[id] = &fleetPartition{group: id}
	}
	p := c.partitions[id]
	f.pendingCount++
	if p.sendTimes = append(p.sendTimes, scheduler.Now()); len(p.sendTimes) == 1 {
		c.ready = append(c.ready, p)
		c.sendRequest()
	}
}

func (c *fleetConnection) buildBatch(p *fleetPartition) batch.Batch {
	records := make([]batch.Record, p.sentCount)
	for index := range records {
		records[index].Value = make([]byte, fleetValueBytes)
		_, _ = c.fleet.values.Read(records[index].Value) // never fails
	}
	data := batch.Build(records)
	binary.BigEndian.PutUint64(data[43:], uint64(c.producerID))
	binary.BigEndian.PutUint16(data[51:], 0) // the epoch
	binary.BigEndian.PutUint32(data[53:], uint32(p.sequence))
	binary.BigEndian.PutUint32(data[17:], crc32.Checksum(data[21:], crc32.MakeTable(crc32.Castagnoli)))
	return data
}

func (c *fleetConnection) sendRequest() {
	if len(c.ready) == 0 || len(c.requests) == 5 || c.fleet.scenario.scheduler.Now() < c.resumeTime {
		return
	}
	request := &fleetRequest{partitions: c.ready, pendingCount: len(c.ready)}
	c.ready, c.requests = nil, append(c.requests, request)
	var appends []*AppendRequest
	for _, p := range request.partitions {
		if p.batch == nil {
			p.sentCount = len(p.sendTimes)
			p.batch = c.buildBatch(p)
		}
		appends = append(appends, &AppendRequest{
			Group: p.group, Batch: slices.Clone(p.batch), Stream: &c.Stream, Timeout: c.fleet.timeout,
			Done: func(result AppendResult) {
				p.result = result
				request.pendingCount--
				c.handleResponses()
			},
		})
	}
	c.member.node.Append(appends...)
}

func (c *fleetConnection) handleResponses() {
	f, scheduler := c.fleet, c.fleet.scenario.scheduler
	for ; len(c.requests) > 0 && c.requests[0].pendingCount == 0; c.requests = c.requests[1:] {
		var delay time.Duration
		for _, p := range c.requests[0].partitions {
			if p.result.Err != nil {
				require.NotErrorIs(f.scenario.t, p.result.Err, ErrNotLeader)
				f.refusalCount++
				delay = max(delay, p.result.RetryDelay, fleetRetryBackoff)
			} else {
				for _, sendTime := range p.sendTimes[:p.sentCount] {
					f.latencies = append(f.latencies, scheduler.Now()-sendTime)
				}
				f.pendingCount -= p.sentCount
				p.sequence, p.sendTimes, p.batch = p.sequence+p.sentCount, p.sendTimes[p.sentCount:], nil
			}
			if len(p.sendTimes) > 0 {
				c.ready = append(c.ready, p)
			}
		}
		if delay > 0 {
			c.resumeTime = max(c.resumeTime, scheduler.Now()+delay)
			scheduler.After(delay, c.sendRequest)
		}
	}
	c.sendRequest()
}

// getLatency returns the given quantile of all acknowledged records.
func (f *producerFleet) getLatency(quantile float64) time.Duration {
	slices.Sort(f.latencies)
	return f.latencies[int(quantile*float64(len(f.latencies)-1))]
}
