package kafkadriver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"pacelog/internal/loadgen"
	"pacelog/internal/retry"
)

const (
	latestOffset int64 = -1
	// fetchWait also bounds the time until a fetcher includes a partition that has moved to its server.
	fetchWait          = 100 * time.Millisecond
	fetchBytes         = 16 << 20
	partitionFetchSize = 1 << 20
)

// GetEndOffsets implements loadgen.Driver.
func (d *Driver) GetEndOffsets(ctx context.Context) ([]int64, error) {
	caller := newCaller(d)
	defer caller.close()
	offsets := make([]int64, len(d.partitions))
	missing := map[int32]bool{}
	for _, p := range d.partitions {
		missing[p.index] = true
	}
	return offsets, retryRequest(ctx, setupTimeout, func() (lastError error) {
		byNode := map[int32][]int32{}
		for index := range missing {
			node := d.partitions[index].getLeader().node
			byNode[node] = append(byNode[node], index)
		}
		for node, indexes := range byNode {
			if err := caller.listOffsets(ctx, node, indexes, latestOffset, func(index int32, offset int64) {
				offsets[index] = offset
				delete(missing, index)
			}); err != nil {
				lastError = err
			}
		}
		return lastError
	})
}

// listOffsets calls found for each partition that has an answer, and returns an error unless all have one.
func (c *caller) listOffsets(ctx context.Context, node int32, indexes []int32, timestamp int64, found func(index int32, offset int64)) error {
	d := c.driver
	request := kmsg.NewPtrListOffsetsRequest()
	request.ReplicaID = -1
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: d.config.Topic}}
	missing := map[int32]bool{}
	for _, index := range indexes {
		missing[index] = true
		request.Topics[0].Partitions = append(request.Topics[0].Partitions,
			kmsg.ListOffsetsRequestTopicPartition{Partition: index, CurrentLeaderEpoch: -1, Timestamp: timestamp})
	}
	response, err := c.call(ctx, node, request, d.config.RequestTimeout)
	if err != nil {
		return err
	}
	for _, topic := range response.(*kmsg.ListOffsetsResponse).Topics {
		for _, answer := range topic.Partitions {
			if answer.ErrorCode != 0 {
				err = fmt.Errorf("list offsets of partition %d: %w", answer.Partition, kerr.ErrorForCode(answer.ErrorCode))
				d.isMetadataStale.Store(true)
			} else if missing[answer.Partition] {
				delete(missing, answer.Partition)
				found(answer.Partition, answer.Offset)
			}
		}
	}
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("server %d omitted %d partitions from a ListOffsets response", node, len(missing))
	}
	return err
}

// cursor is a consumer's position in one partition. Two fetchers may ask for it while its leader
// changes; a response counts only if the position is still the one that was requested.
type cursor struct {
	partition *partition
	mutex     sync.Mutex
	offset    int64
	retryTime time.Time
	// followsLogStart means that the read began at EarliestOffset, and continues there if retention overtakes it.
	followsLogStart bool
}

// fetcher reads the partitions that one server leads.
type fetcher struct {
	*caller
	node         int32
	cursors      []*cursor
	visit        loadgen.Visitor
	decompressor kgo.Decompressor
	rotation     int
}

// Read implements loadgen.Driver.
func (d *Driver) Read(ctx context.Context, positions map[int]int64, visit loadgen.Visitor) error {
	var cursors []*cursor
	for index, offset := range positions {
		cursors = append(cursors, &cursor{partition: d.partitions[index], offset: offset, followsLogStart: offset == loadgen.EarliestOffset})
	}
	group, ctx := errgroup.WithContext(ctx)
	started := map[int32]bool{}
	for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, fetchWait) {
		for _, node := range d.getNodes() {
			if !started[node] {
				started[node] = true
				f := &fetcher{caller: newCaller(d), node: node, cursors: cursors, visit: visit, decompressor: kgo.DefaultDecompressor()}
				group.Go(func() error { return f.run(ctx) })
			}
		}
	}
	return group.Wait()
}

func (f *fetcher) run(ctx context.Context) error {
	defer f.close()
	request := kmsg.NewPtrFetchRequest()
	request.ReplicaID, request.SessionEpoch, request.MinBytes, request.MaxBytes = -1, -1, 1, fetchBytes
	request.Topics = []kmsg.FetchRequestTopic{{Topic: f.driver.config.Topic}}
	type claim struct {
		cursor *cursor
		offset int64
	}
	claims := map[int32]claim{}
	for ctx.Err() == nil {
		clear(claims)
		partitions, wait, now := request.Topics[0].Partitions[:0], fetchWait, time.Now()
		f.rotation++ // so that the response's size limit starves no partition
		for position := range f.cursors {
			c := f.cursors[(position+f.rotation)%len(f.cursors)]
			if c.partition.getLeader().node != f.node {
				continue
			}
			c.mutex.Lock()
			offset, retryTime := c.offset, c.retryTime
			c.mutex.Unlock()
			if offset == loadgen.EarliestOffset || now.Before(retryTime) {
				if offset == loadgen.EarliestOffset && !now.Before(retryTime) {
					f.moveToEarliest(ctx, c)
				}
				wait = retryBackoff
				continue
			}
			claims[c.partition.index] = claim{c, offset}
			// A literal would send tagged fields of later versions, which Apache Kafka rejects.
			requested := kmsg.NewFetchRequestTopicPartition()
			requested.Partition, requested.FetchOffset, requested.PartitionMaxBytes = c.partition.index, offset, partitionFetchSize
			partitions = append(partitions, requested)
		}
		request.Topics[0].Partitions, request.MaxWaitMillis = partitions, int32(wait.Milliseconds())
		if len(partitions) == 0 {
			retry.Sleep(ctx, retryBackoff)
			continue
		}
		// A cold read of a throttled disk may take long; the metadata refresh, not this timeout, finds a new leader.
		response, err := f.call(ctx, f.node, request, 5*f.driver.config.RequestTimeout)
		if isPermanent(err) {
			return err
		}
		if err != nil {
			retry.Sleep(ctx, retryBackoff)
			continue
		}
		for _, topic := range response.(*kmsg.FetchResponse).Topics {
			for index := range topic.Partitions {
				if claimed, ok := claims[topic.Partitions[index].Partition]; ok {
					if err := f.consume(claimed.cursor, claimed.offset, &topic.Partitions[index]); err != nil {
						return fmt.Errorf("fetch partition %d at offset %d from server %d: %w", claimed.cursor.partition.index, claimed.offset, f.node, err)
					}
				}
			}
		}
	}
	return nil
}

func (f *fetcher) moveToEarliest(ctx context.Context, c *cursor) {
	earliest := loadgen.EarliestOffset
	err := f.listOffsets(ctx, f.node, []int32{c.partition.index}, loadgen.EarliestOffset, func(_ int32, offset int64) { earliest = offset })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.retryTime = time.Now().Add(fetchWait)
	} else if c.offset == loadgen.EarliestOffset {
		c.offset = earliest
	}
}

func (f *fetcher) consume(c *cursor, offset int64, answer *kmsg.FetchResponseTopicPartition) error {
	if answer.ErrorCode == 0 && len(answer.RecordBatches) == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offset != offset {
		return nil
	}
	if answer.ErrorCode == kerr.OffsetOutOfRange.Code && c.followsLogStart {
		c.offset = loadgen.EarliestOffset
		return nil
	}
	if err := kerr.ErrorForCode(answer.ErrorCode); err != nil {
		if isPermanent(err) && answer.ErrorCode != kerr.FencedLeaderEpoch.Code {
			return err
		}
		if hint := answer.CurrentLeader; hint.LeaderEpoch > 0 {
			c.partition.setLeader(hint.LeaderID, hint.LeaderEpoch)
		}
		f.driver.isMetadataStale.Store(true)
		c.retryTime = time.Now().Add(retryBackoff)
		return nil
	}
	if offset, answer.RecordBatches = visitPlainBatches(answer.RecordBatches, int(c.partition.index), offset, f.visit); len(answer.RecordBatches) == 0 {
		c.offset = offset
		return nil
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, Topic: f.driver.config.Topic, Partition: c.partition.index}
	fetched, nextOffset := kgo.ProcessFetchPartition(options, answer, f.decompressor, nil)
	for _, record := range fetched.Records {
		f.visit(int(c.partition.index), record.Offset, loadgen.Record{Key: record.Key, Value: record.Value})
	}
	c.offset = nextOffset
	return fetched.Err
}
