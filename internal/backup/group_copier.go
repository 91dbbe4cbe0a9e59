package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
	"pacelog/internal/storage/segment"
)

const (
	// chunkBytes is the size from which a file of blocks ends. An interruption repeats at most that much per worker.
	chunkBytes = 32 << 20
	// A smaller last chunk is extended, so that frequent backups do not add a file each.
	minChunkBytes = 4 << 20
	// A group is copied again once its chunks exceed twice its stored size, which follows compaction at an amortized
	// cost. Up to maxExactCopyBytes, the stored size is mostly padding, so it is copied again after any removal.
	maxExactCopyBytes = 1 << 20
	// maxRestartCount bounds how often compaction may invalidate the copy of one group.
	maxRestartCount = 20
	// maxExpiryCount bounds the snapshots of one group that are replaced because retention has passed the copy. The
	// last one is then copied from its end.
	maxExpiryCount = 3
)

// errOvertaken means that compaction has removed records which the snapshot or the earlier chunks depend on.
var errOvertaken = errors.New("compaction overtakes the copy; raise the topic's compaction.retain.bytes or delete.retention.ms")

// errOutrun means that retention has deleted all records of a snapshot before any was copied.
var errOutrun = errors.New("retention deletes records faster than they are copied; raise it, or back up under less load")

// groupCopier brings the copy of one group up to a current snapshot. The cluster retains nothing for it: after any
// conflict it takes a new snapshot, and keeps the chunks that still fit.
type groupCopier struct {
	*creation
	id     ids.Group
	name   string
	copy   groupCopy
	config controller.TopicConfig

	isDeleted       bool
	receivedBytes   int64
	unreportedBytes int64 // of the group's share of the progress

	hasEarlierChunks bool // of another run
	expiryCount      int
}

func (g *groupCopier) copyGroup(ctx context.Context) error {
	defer g.reportProgress(math.MaxInt64)
	if err := g.loadEarlierCopy(ctx); err != nil {
		return err
	}
	if taken, isAtCut := g.cut.snapshots[g.id]; isAtCut {
		// After an error, the copy goes on from a new snapshot, which keeps the next pass short.
		if g.copy.isAtCut = g.copySnapshot(ctx, taken) == nil; g.copy.isAtCut {
			return nil
		}
	}
	err := errOvertaken
	for restartCount := 0; errors.Is(err, errOvertaken) && restartCount <= maxRestartCount; restartCount++ {
		err = g.cluster.retryWithProgress(ctx, &g.receivedBytes, func() error { return g.copyNewSnapshot(ctx) })
	}
	if g.isDeleted = isNotFound(err); err != nil && !g.isDeleted {
		return fmt.Errorf("copy group %s: %w", g.name, err)
	}
	return nil
}

func (g *groupCopier) reportProgress(byteCount int64) {
	byteCount = min(byteCount, g.unreportedBytes)
	g.unreportedBytes -= byteCount
	g.progress.AddBytes(byteCount)
}

// loadEarlierCopy starts from the last pass, from the intact files of an interrupted run, or else from those of the previous backup.
func (g *groupCopier) loadEarlierCopy(ctx context.Context) error {
	if last := g.lastPass[g.id]; last != nil {
		g.copy, g.hasEarlierChunks = *last, len(last.Chunks) > 0
		g.copy.isAtCut = false
		g.reportProgress(last.sumChunkBytes())
		return nil
	}
	var earlier groupCopy
	if readChecksummedJSON(g.directory.getFilePath(g.id, progressName), &earlier) != nil || earlier.Cluster != g.next.Cluster {
		if earlier = (groupCopy{}); g.previous.Groups[g.id] != nil {
			earlier = *g.previous.Groups[g.id]
		}
	}
	g.copy = groupCopy{Name: g.name, Cluster: g.next.Cluster, History: earlier.History}
	// Release 0.5.0 listed a discarded range as lost and kept its records, so this option does not trust the list.
	if !g.DiscardsLostRecords {
		g.copy.LostRanges = earlier.LostRanges
	}
	for _, producers := range earlier.Producers {
		if g.isIntact(producers.file) {
			g.copy.Producers = append(g.copy.Producers, producers)
		}
	}
	for _, kept := range earlier.Chunks {
		if ctx.Err() != nil || !g.isIntact(kept.file) {
			break
		}
		g.copy.Chunks, g.hasEarlierChunks = append(g.copy.Chunks, kept), true
		g.reportProgress(kept.SizeBytes)
	}
	return errors.Join(ctx.Err(), makeDirectory(g.directory.getGroupPath(g.id)))
}

func (g *groupCopier) isIntact(kept file) bool {
	if g.SkipChecksums {
		return g.directory.checkSize(g.id, kept) == nil
	}
	return g.directory.copyVerified(io.Discard, g.id, kept) == nil
}

// takeSnapshot leaves it to the catalog to say whether a group is deleted, because the leader's may be outdated.
func takeSnapshot(ctx context.Context, leader *api.Client, id ids.Group, earlier replica.History) (*node.Snapshot, error) {
	snapshot, err := leader.TakeSnapshot(ctx, id, api.SnapshotRequest{Earlier: earlier})
	if isNotFound(err) {
		return nil, newTransientError("its leader takes it for deleted, or runs a release without backups: %v", err)
	}
	return snapshot, err
}

func (g *groupCopier) copyNewSnapshot(ctx context.Context) error {
	group, err := g.cluster.Client.DescribeGroup(ctx, fmt.Sprint(g.id))
	if err != nil {
		return err
	}
	if controller.IsHiddenName(group.Topic) {
		return &api.Error{Code: string(controller.CodeNotFound), Message: "its topic is deleted"}
	}
	leader, err := g.cluster.connectGroupLeader(ctx, &group.Group)
	if err != nil {
		return err
	}
	snapshot, err := takeSnapshot(ctx, leader, g.id, g.copy.History)
	if err != nil {
		return err
	}
	return g.copySnapshot(ctx, leaderSnapshot{snapshot, leader, time.Now()})
}

func (g *groupCopier) copySnapshot(ctx context.Context, taken leaderSnapshot) (err error) {
	leader, snapshot := taken.leader, taken.Snapshot
	if snapshot.Cluster != 0 && snapshot.Cluster != g.next.Cluster {
		return fmt.Errorf("its leader's advertised HTTP address leads to cluster %016x, not to cluster %016x; run the command where that address is valid",
			uint64(snapshot.Cluster), uint64(g.next.Cluster))
	}
	if !snapshot.ContinuesEarlier {
		if err := g.checkLostRecords(ctx, leader); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(snapshot.LostRanges, func(lost segment.Range) bool { return g.holdsLostRange(lost, snapshot.Offsets.Start) }) {
		return ErrLostRecords
	}
	// A copy that is slower than the group's appends never reaches the end of a snapshot.
	if g.receivedBytes > 0 && snapshot.Offsets.Start > g.copy.getChunksEnd() {
		g.expiryCount++
	}
	g.copy.adoptSnapshot(snapshot)
	g.copy.hasLateDeletion = g.mayHaveLateDeletion(g.id, taken)
	// The producer files come first: a merge replaces them with a file that may be newer than the snapshot.
	if err := g.copyProducers(ctx, leader, snapshot); err != nil {
		return err
	}
	for {
		// The new chunks count too, but one run starts again only once.
		if g.hasEarlierChunks && (len(g.copy.Chunks) == 0 || g.hasTooManyObsoleteRecords(snapshot)) {
			g.copy.Chunks, g.hasEarlierChunks = nil, false
		}
		if g.copy.getChunksEnd() >= g.copy.Offsets.End {
			break
		}
		err := g.copyChunk(ctx, leader, snapshot)
		// The cut has no other snapshot.
		if err != nil && (g.expiryCount >= maxExpiryCount || snapshot == g.cut.snapshots[g.id].Snapshot) {
			err = g.copyNewestFirst(ctx, taken, err)
		}
		if err != nil {
			return err
		}
	}
	// A restore aborts the snapshot's open transactions, so their records may have replaced none.
	if slices.ContainsFunc(g.copy.Chunks, func(c chunk) bool { return c.getMaxPassPoint() > g.copy.Offsets.End-snapshot.UnstableOffsetCount }) {
		return errOvertaken
	}
	g.copiedBytes.Add(int64(len(snapshot.State)))
	g.copy.State, err = g.directory.addSmallFile(g.id, snapshot.State)
	return err
}

// checkLostRecords refuses to replace the previous copy if a recovery has lost some of its records.
func (g *groupCopier) checkLostRecords(ctx context.Context, leader *api.Client) error {
	previous := g.previous.Groups[g.id]
	if g.DiscardsLostRecords || previous == nil || len(previous.Chunks) == 0 {
		return nil
	}
	snapshot, err := leader.TakeSnapshot(ctx, g.id, api.SnapshotRequest{Earlier: previous.History})
	if err == nil && !snapshot.ContinuesEarlier {
		return ErrLostRecords
	}
	return err
}

// adoptSnapshot drops the chunks that are not part of snapshot's log.
func (g *groupCopy) adoptSnapshot(snapshot *node.Snapshot) {
	g.Offsets, g.History, g.lostSettings = snapshot.Offsets, snapshot.History, snapshot.LostSettings
	g.Chunks = slices.DeleteFunc(g.Chunks, func(c chunk) bool { return c.End <= g.Offsets.Start })
	// A recovery can lower the log start.
	if !snapshot.ContinuesEarlier || len(g.Chunks) > 0 && g.Chunks[0].Start > g.Offsets.Start || g.holdsRecordsLostBy(snapshot) ||
		slices.ContainsFunc(g.Chunks, func(c chunk) bool { return c.mayHoldUnlistedAborts(snapshot) }) {
		g.Chunks = nil
	}
	g.LostRanges = snapshot.LostRanges
}

// hasTooManyObsoleteRecords reports whether the group must be copied again, without what the cluster has removed.
func (g *groupCopier) hasTooManyObsoleteRecords(snapshot *node.Snapshot) bool {
	var rawBytes int64
	var mayBeObsolete, hasUnknownSize bool
	for _, c := range g.copy.Chunks {
		mayBeObsolete = mayBeObsolete || c.Start < snapshot.Offsets.Start || max(c.CleanPoint, c.Start) < snapshot.CompactedThrough
		if c.RawBytes == nil {
			hasUnknownSize = true
		} else {
			rawBytes += *c.RawBytes
		}
	}
	// After a restore, obsolete records would count toward retention.bytes and displace live keys.
	if limitsCompactedSize(&g.config) && (rawBytes > g.config.RetentionBytes || hasUnknownSize) {
		return true
	}
	if g.copy.sumChunkBytes() <= maxExactCopyBytes {
		return mayBeObsolete
	}
	return g.copy.sumChunkBytes() > 2*snapshot.StoredBytes
}

func limitsCompactedSize(config *controller.TopicConfig) bool {
	return config.Compact && config.Delete && config.RetentionBytes >= 0
}

func (g *groupCopy) getChunksEnd() int64 {
	if len(g.Chunks) == 0 {
		return g.Offsets.Start
	}
	return g.Chunks[len(g.Chunks)-1].End
}

func (g *groupCopier) copyProducers(ctx context.Context, leader *api.Client, snapshot *node.Snapshot) error {
	isListed := map[string]bool{}
	for _, listed := range snapshot.ProducerFiles {
		isListed[listed.Name] = true
		if slices.ContainsFunc(g.copy.Producers, func(held producerFile) bool { return held.Name == listed.Name }) {
			continue
		}
		added, err := g.directory.addFile(g.id, func(position int64) ([]byte, error) {
			if position >= listed.SizeBytes {
				return nil, nil
			}
			part, err := leader.ReadProducerFile(ctx, g.id, listed.Name, position)
			if err != nil {
				return nil, err
			}
			return *part, nil
		})
		if err != nil {
			return err
		}
		g.copiedBytes.Add(added.SizeBytes)
		g.copy.Producers = append(g.copy.Producers, producerFile{added, listed.Name})
	}
	g.copy.Producers = slices.DeleteFunc(g.copy.Producers, func(held producerFile) bool { return !isListed[held.Name] })
	return nil
}

// startChunk returns the chunks before the next one, and the next with the content that it already has.
func (g *groupCopier) startChunk() (kept []chunk, next chunk, content []byte, err error) {
	chunks, end := g.copy.Chunks, g.copy.getChunksEnd()
	if last := len(chunks) - 1; last >= 0 && chunks[last].SizeBytes < minChunkBytes {
		content, err = g.directory.readVerified(g.id, chunks[last].file)
		return chunks[:last], chunks[last], content, err
	}
	return chunks, chunk{Range: segment.Range{Start: end, End: end}, CleanPoint: math.MaxInt64, RawBytes: new(int64)}, nil, nil
}

// copyChunk adds the next chunk. It keeps the blocks that have arrived before an error.
func (g *groupCopier) copyChunk(ctx context.Context, leader *api.Client, snapshot *node.Snapshot) error {
	kept, next, buffer, err := g.startChunk()
	if err != nil {
		return err
	}
	var readErr error
	var purgePoint int64
	// A chunk may hold a record whose tombstone has been purged from the range that is still to be copied.
	mayLackTombstone := func(c chunk) bool { return purgePoint > next.End && purgePoint > c.CleanPoint }
	added, err := g.directory.addFile(g.id, func(position int64) ([]byte, error) {
		if position == 0 && len(buffer) > 0 {
			return buffer, nil
		}
		if position >= chunkBytes || next.End >= g.copy.Offsets.End {
			return nil, nil
		}
		request := api.BlocksRequest{Term: snapshot.Term, Offsets: segment.Range{Start: next.End, End: g.copy.Offsets.End}}
		var result *node.SnapshotBlocks
		if result, readErr = leader.ReadSnapshotBlocks(ctx, g.id, request); readErr != nil {
			return nil, nil //nolint:nilerr // readErr is returned once the file is saved
		}
		if purgePoint = result.PurgePoint; mayLackTombstone(next) || slices.ContainsFunc(g.copy.Chunks, mayLackTombstone) {
			g.copy.Chunks = nil
			return nil, errOvertaken
		}
		if snapshot.PagePurgePoint != nil && purgePoint > *snapshot.PagePurgePoint {
			return nil, errOvertaken
		}
		if slices.ContainsFunc(result.Blocks, func(block segment.Block) bool { return g.replacesLostRecords(block, result) }) {
			return nil, ErrLostRecords
		}
		next.CleanPoint = min(next.CleanPoint, max(result.CleanPoint, next.End))
		for _, block := range result.Blocks {
			next.addBlock(block, block.End <= g.copy.Offsets.End && isLostRange(block, result))
		}
		buffer = segment.AppendEncoded(buffer[:0], result.Blocks)
		g.receivedBytes += int64(len(buffer))
		g.copiedBytes.Add(int64(len(buffer)))
		g.reportProgress(int64(len(buffer)))
		return buffer, nil
	})
	if next.file = added; err == nil && added.SizeBytes > 0 {
		g.copy.Chunks = append(kept, next)
		err = writeChecksummedJSON(g.directory.getFilePath(g.id, progressName), &g.copy)
	}
	if err != nil {
		return err
	}
	return readErr
}
