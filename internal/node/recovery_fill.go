package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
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

// Fill is a range that the replica being recovered takes from another copy of its group.
type Fill struct {
	Node    ids.Node      `json:"node"`
	StoreID uint64        `json:"store_id,string"`
	Offsets segment.Range `json:"offsets"`
}

type copyRead struct {
	Group ids.Group `json:"group"`
	Fill
}

// fillGaps writes fills to the open store of g and syncs it. What it has written stays after an error.
func (g *group) fillGaps(fills []Fill, done func(error)) {
	n := g.node
	if len(fills) == 0 {
		done(nil)
		return
	}
	fill := fills[0]
	n.call(fill.Node, transport.Bulk, methodReadCopy, encodeJSON(copyRead{g.id, fill}), fillTimeout, func(result CallResult) {
		fail := func(err error) {
			done(fmt.Errorf("copy offsets %d to %d from node %d: %w", fill.Offsets.Start, fill.Offsets.End-1, fill.Node, err))
		}
		blocks, err := decodeCopyReply(result, fill.Offsets)
		if g.isClosed || n.isStopped {
			err = ErrUnavailable
		}
		if err != nil {
			fail(err)
			return
		}
		remaining := slices.Clone(fills)
		if remaining[0].Offsets.Start = blocks[len(blocks)-1].End; remaining[0].Offsets.Start >= fill.Offsets.End {
			remaining = remaining[1:]
		}
		g.writeDurably(blocks, len(result.Payload), func(err error) {
			if err != nil {
				fail(err)
			} else {
				g.fillGaps(remaining, done)
			}
		})
	})
}

func (g *group) writeDurably(blocks []segment.Block, estimatedBytes int, done func(error)) {
	g.runStoreJob(iosched.Flush, estimatedBytes, func(store *segment.Store) (vfs.Usage, error) {
		usage, err := store.Write(blocks)
		if err != nil {
			return usage, err
		}
		syncUsage, err := store.Sync()
		usage.Add(syncUsage)
		return usage, err
	}, done)
}

func wrapCopyReply(content []byte, err error) []byte {
	if err != nil {
		return append([]byte{replyError}, err.Error()...)
	}
	return append([]byte{replyContent}, content...)
}

func unwrapCopyReply(result CallResult) ([]byte, error) {
	switch {
	case result.Err != nil:
		return nil, fmt.Errorf("no answer: %w", ErrUnavailable)
	case len(result.Payload) == 0:
		return nil, errors.New("empty answer")
	case result.Payload[0] != replyContent:
		return nil, fmt.Errorf("%.500s", result.Payload[1:])
	}
	return result.Payload[1:], nil
}

func decodeCopyReply(result CallResult, requested segment.Range) ([]segment.Block, error) {
	content, err := unwrapCopyReply(result)
	if err != nil {
		return nil, err
	}
	blocks, err := segment.DecodeBlocks(content)
	if err == nil && (len(blocks) == 0 || blocks[0].Start > requested.Start || blocks[len(blocks)-1].End <= requested.Start) {
		err = fmt.Errorf("the answer lacks offset %d", requested.Start)
	}
	return blocks, err
}

// serveCopyRead answers with the first blocks of a range of a current or quarantined replica.
func (n *Node) serveCopyRead(payload []byte, reply func([]byte)) {
	var request copyRead
	var blocks []segment.Block
	finish := func(err error) {
		var content []byte
		for index := range blocks {
			content = append(content, blocks[index].Encoded...)
		}
		reply(wrapCopyReply(content, err))
	}
	err := json.Unmarshal(payload, &request)
	g, current := n.groups[request.Group], n.identity
	switch {
	case err != nil:
		finish(err)
	case g == nil || g.storeID != request.StoreID:
		n.loop.Go(func() { blocks, err = n.readQuarantined(request, current) }, func() { finish(err) })
	case g.store == nil:
		finish(ErrUnavailable)
	default:
		batches := g.GetBatchesInMemory(request.Offsets, fillChunkBytes)
		g.runStoreJob(iosched.BackfillRead, fillChunkBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
			if blocks = n.limits.segments.EncodeBlocks(batches, true); len(blocks) == 0 {
				blocks, usage, err = store.ReadBlocks(request.Offsets, fillChunkBytes)
			}
			return usage, err
		}, func(err error) {
			if !errors.Is(err, segment.ErrNotHeld) {
				finish(err)
				return
			}
			n.loop.Go(func() {
				salvaged, readErr := n.salvageReplica(n.getIncarnationDirectory(current.Incarnation), request.Group)
				blocks, err = n.encodeSalvaged(salvaged, readErr, request)
			}, func() { finish(err) })
		})
	}
}

// readQuarantined blocks. It replays a WAL only for the few records that the segments lack.
func (n *Node) readQuarantined(request copyRead, current identity) ([]segment.Block, error) {
	directories, _ := n.listQuarantined(current) // what is readable can still be recovered
	// An interrupted recovery has already moved its store.
	for _, directory := range append(directories, n.getIncarnationDirectory(current.Incarnation)) {
		store, _, err := segment.Open(n.fs, path.Join(directory, storesName, formatStoreName(request.Group, request.StoreID)), n.limits.segments)
		if err != nil {
			continue
		}
		blocks, _, err := store.ReadBlocks(request.Offsets, fillChunkBytes)
		err = saveDamage(store, err)
		_ = store.Close() // nothing is unsynced
		if !errors.Is(err, segment.ErrNotHeld) {
			return blocks, err
		}
	}
	found, readErr := n.findQuarantined(request.Group, current)
	return n.encodeSalvaged(found[request.StoreID].group, readErr, request)
}

// encodeSalvaged answers request from a replica that was read from a WAL. g may be nil. readErr, from that
// read, is returned if nothing was found.
func (n *Node) encodeSalvaged(g *group, readErr error, request copyRead) ([]segment.Block, error) {
	if g != nil && g.storeID == request.StoreID {
		batches := g.GetBatchesInMemory(request.Offsets, fillChunkBytes)
		if len(batches) == 0 {
			return nil, readErr
		}
		return n.limits.segments.EncodeBlocks(batches, true), nil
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
