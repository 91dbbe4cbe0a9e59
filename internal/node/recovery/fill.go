package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// Backfill needs running replicas and committed records. Before a recovery, the only copy of a range may be
// quarantined, or lie above its replica's commit index.
const (
	methodReadCopy = "node.read_copy"
	fillChunkBytes = 4 << 20
	fillTimeout    = time.Minute
)

// The first byte of a reply to methodReadCopy or methodReadState.
const (
	replyContent byte = iota
	replyError
)

var errOffsetNotInCopy = errors.New("the answer lacks offset")

// Fill is a range that the replica being recovered takes from another copy of its group.
type Fill struct {
	Node    ids.Node      `json:"node"`
	StoreID uint64        `json:"store_id,string"`
	Offsets segment.Range `json:"offsets"`
}

// CopyRead asks for a range of one copy of a group.
type CopyRead struct {
	Group ids.Group `json:"group"`
	Fill
}

// fillGaps writes fills to the open store of g and syncs it. What it has written stays after an error.
func (s *Service) fillGaps(g *group.Group, fills []Fill, done func(error)) {
	if len(fills) == 0 {
		done(nil)
		return
	}
	fill := fills[0]
	fail := func(err error) {
		done(fmt.Errorf("copy offsets %d to %d from node %d: %w", fill.Offsets.Start, fill.Offsets.End-1, fill.Node, err))
	}
	readCopy := func(offsets segment.Range, done func([]segment.Block, error)) {
		request := CopyRead{g.ID, Fill{fill.Node, fill.StoreID, offsets}}
		s.Calls.StartCall(fill.Node, transport.Bulk, methodReadCopy, rpc.EncodeJSON(request), fillTimeout, func(result rpc.Result) {
			if g.IsClosed || s.IsStopped() {
				done(nil, nodeerr.ErrUnavailable)
			} else {
				done(decodeCopyReply(result, offsets))
			}
		})
	}
	writeBlocks := func(blocks []segment.Block, err error) {
		if err != nil {
			fail(err)
			return
		}
		remaining, byteCount := slices.Clone(fills), 0
		if remaining[0].Offsets.Start = blocks[len(blocks)-1].End; remaining[0].Offsets.Start >= fill.Offsets.End {
			remaining = remaining[1:]
		}
		for _, block := range blocks {
			byteCount += len(block.Encoded)
		}
		s.writeDurably(g, blocks, byteCount, func(err error) {
			if err != nil {
				fail(err)
			} else {
				s.fillGaps(g, remaining, done)
			}
		})
	}
	readCopy(fill.Offsets, func(blocks []segment.Block, err error) {
		if err != nil {
			fail(err)
		} else {
			removeAborted(s.Limits.Segments, blocks, max(g.GetState().PurgePoint, g.GetCoverage().MaxProgress.PurgedPoint), readCopy, writeBlocks)
		}
	})
}

func (s *Service) writeDurably(g *group.Group, blocks []segment.Block, estimatedBytes int, done func(error)) {
	s.Stores.RunStoreJob(g, iosched.Flush, estimatedBytes, func(store *segment.Store) (vfs.Usage, error) {
		return store.WriteAndSync(blocks)
	}, done)
}

func wrapCopyReply(content []byte, err error) []byte {
	if err != nil {
		return append([]byte{replyError}, err.Error()...)
	}
	return append([]byte{replyContent}, content...)
}

func unwrapCopyReply(result rpc.Result) ([]byte, error) {
	switch {
	case result.Err != nil:
		return nil, fmt.Errorf("no answer: %w", nodeerr.ErrUnavailable)
	case len(result.Payload) == 0:
		return nil, errors.New("empty answer")
	case result.Payload[0] != replyContent:
		return nil, fmt.Errorf("%.500s", result.Payload[1:])
	}
	return result.Payload[1:], nil
}

func decodeCopyReply(result rpc.Result, requested segment.Range) ([]segment.Block, error) {
	content, err := unwrapCopyReply(result)
	if err != nil {
		return nil, err
	}
	blocks, err := segment.DecodeBlocks(content)
	if err == nil && (len(blocks) == 0 || blocks[0].Start > requested.Start ||
		blocks[len(blocks)-1].End <= requested.Start) {
		return nil, fmt.Errorf("%w %d", errOffsetNotInCopy, requested.Start)
	}
	return blocks, err
}

// serveCopyRead answers with the first blocks of a range of a current or quarantined replica.
func (s *Service) serveCopyRead(payload []byte, reply func([]byte)) {
	var request CopyRead
	var blocks []segment.Block
	finish := func(err error) { reply(wrapCopyReply(segment.AppendEncoded(nil, blocks), err)) }
	err := json.Unmarshal(payload, &request)
	g, current := s.Groups.FindGroup(request.Group), s.Directory.GetIdentity()
	switch {
	case err != nil:
		finish(err)
	case g == nil || g.StoreID != request.StoreID:
		s.Loop.Go(func() { blocks, err = s.ReadQuarantined(request, current) }, func() { finish(err) })
	case !s.Stores.HasOpenStore(g):
		finish(nodeerr.ErrUnavailable)
	default:
		batches := g.GetBatchesInMemory(request.Offsets, fillChunkBytes)
		s.Stores.RunStoreJob(g, iosched.BackfillRead, fillChunkBytes,
			func(store *segment.Store) (usage vfs.Usage, err error) {
				blocks = s.Limits.Segments.EncodeBlocks(batches, true)
				if len(blocks) == 0 {
					blocks, usage, err = store.ReadBlocks(request.Offsets, fillChunkBytes)
				}
				store.RaiseAppendTimes(blocks)
				return usage, err
			}, func(err error) {
				if !errors.Is(err, segment.ErrNotHeld) {
					finish(err)
					return
				}
				s.Loop.Go(func() {
					salvaged, readErr := s.salvageCurrentReplica(s.Directory.GetIncarnationDirectory(current.Incarnation),
						request.Group, request.StoreID)
					blocks, err = s.encodeSalvaged(salvaged, readErr, request)
				}, func() { finish(err) })
			})
	}
}

// ReadQuarantined blocks. It replays a WAL only for the few records that the segments lack.
func (s *Service) ReadQuarantined(request CopyRead, current datadir.Identity) ([]segment.Block, error) {
	directories, _ := s.Directory.ListQuarantined(current) // what is readable can still be recovered
	// An interrupted recovery has already moved its store.
	for _, directory := range append(directories, s.Directory.GetIncarnationDirectory(current.Incarnation)) {
		storeDirectory := path.Join(directory, datadir.StoresName, datadir.FormatStoreName(request.Group, request.StoreID))
		if _, err := s.FS.List(storeDirectory); err != nil {
			continue // Open would create an empty store
		}
		store, _, err := segment.Open(s.FS, storeDirectory, s.Limits.Segments)
		if err != nil {
			continue
		}
		// The WAL serves an unreadable range only in the next attempt, whose plan has checked those batches.
		store.SuspendIfUnreadable(s.unreadableRanges.getRanges(storeDirectory))
		blocks, _, err := store.ReadBlocks(request.Offsets, fillChunkBytes)
		store.RaiseAppendTimes(blocks)
		if vfs.IsMediaError(err) && !errors.Is(err, vfs.ErrDamaged) {
			s.recordUnreadableRanges(store, request.Offsets.Start)
			err = fmt.Errorf("%w; repeat the command", err)
		}
		err = saveDamage(store, err)
		_ = store.Close() // nothing is unsynced
		if !errors.Is(err, segment.ErrNotHeld) {
			return blocks, err
		}
	}
	found, readErr := s.findCopies(request.Group, s.Directory.ListQuarantined, current)
	if found[request.StoreID].log == nil && readErr == nil { // a fenced source fills its gaps from its own WAL
		found, readErr = s.findCopies(request.Group, s.listFencedPaths, current)
	}
	return s.encodeSalvaged(finishSalvage(found[request.StoreID].log, 0, 0), readErr, request)
}

// encodeSalvaged answers request from a replica that was read from a WAL. g may be nil. readErr, from that
// read, is returned if nothing was found.
func (s *Service) encodeSalvaged(g *group.Group, readErr error, request CopyRead) ([]segment.Block, error) {
	if g != nil {
		batches := g.GetBatchesInMemory(request.Offsets, fillChunkBytes)
		if len(batches) == 0 {
			return nil, readErr
		}
		return s.Limits.Segments.EncodeBlocks(batches, true), nil
	}
	return nil, errors.Join(newMissingCopyError(request.Group, request.StoreID), readErr)
}

func newMissingCopyError(id ids.Group, storeID uint64) error {
	return fmt.Errorf("no copy of group %d has store ID %016x", id, storeID)
}

// saveDamage makes the gap durable if err reports one, so that the next plan does not count on that range.
func saveDamage(store *segment.Store, err error) error {
	if !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	_, syncErr := store.Sync()
	_, _, deleteErr := store.DeleteStep(0) // a file without any intact range
	return errors.Join(fmt.Errorf("%w; repeat the command", err), syncErr, deleteErr)
}
