package admin

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

const (
	// One call hashes whole batches until it has reached either limit. Equal replicas stop at the same offset.
	maxHashedBytes   = 4 << 20
	maxHashedRecords = 32 << 10
	hashReadBytes    = 1 << 20
	// applyTimeout is how long a follower may take to apply what the leader has committed.
	applyTimeout = 3 * time.Second
	// recordHashBytes is the size of an offset and a hash in recordHashes.Records.
	recordHashBytes = 16
)

type hashRequest struct {
	Group       ids.Group `json:"group"`
	StartOffset int64     `json:"start_offset"`
	EndOffset   int64     `json:"end_offset"`
}

// recordHashes describes the records that one replica serves from the requested offset to NextOffset.
type recordHashes struct {
	Records    []byte `json:"records"` // in offset order
	NextOffset int64  `json:"next_offset"`
	ReadBytes  int64  `json:"read_bytes"`
	// These are as they were after the read.
	LogStart        int64 `json:"log_start"`
	CompactionPoint int64 `json:"compaction_point"`
	PurgePoint      int64 `json:"purge_point"`
	// IsCompacted means that the replica had removed everything that these points allow before the read.
	IsCompacted bool `json:"is_compacted"`
}

var hashMethod = method[hashRequest, recordHashes]{"admin.hash-records", transport.Bulk, commandTimeout}

func (s *Service) getLocalReplica(ctx context.Context, group ids.Group) (*node.ReplicaReport, error) {
	report, err := s.getLocalReport(ctx, reportRequest{Groups: []ids.Group{group}, OmitDetails: true})
	if err != nil {
		return nil, err
	}
	if len(report.Replicas) == 0 {
		return nil, fmt.Errorf("no replica of group %d", group)
	}
	return &report.Replicas[0], nil
}

// hashLocalRecords reads the local replica as a consumer would, so it covers the blocks on disk and their
// index, and hashes every record.
func (s *Service) hashLocalRecords(ctx context.Context, request hashRequest) (*recordHashes, error) {
	before, err := s.getLocalReplica(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	result := &recordHashes{NextOffset: min(max(request.StartOffset, before.Position.LogStart), request.EndOffset)}
	for result.NextOffset < request.EndOffset && !result.isFull() {
		offset := result.NextOffset
		read, err := s.readLocal(ctx, request.Group, offset)
		if err == nil {
			err = result.addRead(read, request.EndOffset)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read offset %d: %w", offset, err)
		}
	}
	after, err := s.getLocalReplica(ctx, request.Group)
	if err != nil {
		return nil, err
	}
	result.LogStart, result.CompactionPoint, result.PurgePoint = after.Position.LogStart, after.Position.CompactionPoint, max(after.PurgePoint, after.PurgedThrough)
	// A repair during the read can bring back content that is less compacted.
	result.IsCompacted = min(before.CompactedThrough, after.CompactedThrough) >= result.CompactionPoint &&
		min(before.PurgedThrough, after.PurgedThrough) >= result.PurgePoint
	return result, nil
}

// readLocal returns a read that gets past offset, or an error.
func (s *Service) readLocal(ctx context.Context, group ids.Group, offset int64) (*node.GroupRead, error) {
	reads := []node.GroupRead{{Group: group, Offset: offset, MaxBytes: hashReadBytes, Term: node.NoTerm}}
	err := awaitError(ctx, func(done func(error)) {
		s.node.Read(&node.ReadRequest{
			Groups: reads, Consistency: node.Local, MinBytes: 1, MaxBytes: hashReadBytes, MaxWait: applyTimeout,
			Done: func() { done(reads[0].Err) },
		})
	})
	if err == nil && reads[0].NextOffset <= offset {
		err = fmt.Errorf("the replica has applied only up to offset %d", reads[0].Position.LogEnd)
	}
	return &reads[0], err
}

func (h *recordHashes) isFull() bool {
	return h.ReadBytes >= maxHashedBytes || len(h.Records) >= maxHashedRecords*recordHashBytes
}

// addRead hashes the records of read from NextOffset to endOffset, or until the result is full.
func (h *recordHashes) addRead(read *node.GroupRead, endOffset int64) error {
	var encoded wire.Writer
	for _, chunk := range read.Chunks {
		for current := range batch.Split(chunk) {
			if h.isFull() || h.NextOffset >= endOffset {
				return nil
			}
			err := current.VisitRecords(func(record *batch.Record) bool {
				if record.Offset >= h.NextOffset && record.Offset < endOffset {
					h.Records = binary.BigEndian.AppendUint64(h.Records, uint64(record.Offset))
					h.Records = binary.BigEndian.AppendUint64(h.Records, hashRecord(&encoded, current, record))
				}
				return true
			})
			if err != nil {
				return err
			}
			h.ReadBytes += int64(len(current))
			h.NextOffset = min(max(h.NextOffset, current.GetNextOffset()), endOffset)
		}
	}
	h.NextOffset = min(read.NextOffset, endOffset)
	return nil
}

// hashRecord covers everything that a consumer sees of a record. encoded is a reusable buffer.
func hashRecord(encoded *wire.Writer, container batch.Batch, record *batch.Record) uint64 {
	encoded.Buffer = encoded.Buffer[:0]
	container.EncodeRecordFields(encoded, record)
	return xxh3.Hash(encoded.Buffer)
}
