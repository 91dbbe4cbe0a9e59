package reuse

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"pacelog/internal/catchup"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// A part is fetched without a comparison if compaction has left a member less than 1/minSurvivingDivisor of it.
const minSurvivingDivisor = 32

// task decides one part of a candidate. With each member in turn, it runs requestEstimate, summarizePart,
// requestComparison, and then moveFile or copyBlocks.
type task struct {
	*Service
	candidate *candidate
	group     *group.Group
	part      segment.Part
	own       *summary         // of part; nil until it has been read
	blocks    []segment.Block  // of part, once it has been read
	source    catchup.Source   // the member being asked
	untried   []catchup.Source // the members to ask after it
	// shouldFetch means that a member has other records, or did not answer in time.
	shouldFetch bool
}

func (s *Service) startTask(c *candidate, g *group.Group, part segment.Part) {
	t := &task{Service: s, candidate: c, group: g, part: part}
	if sources := t.listSources(); len(sources) > 0 {
		first := s.nextSource % len(sources)
		t.untried = slices.Concat(sources[first:], sources[:first])
	}
	s.nextSource++
	s.taskCount++
	c.tasks = append(c.tasks, t)
	s.Loop.Post(t.tryNextSource)
}

func (t *task) listSources() []catchup.Source {
	if replica := t.Backfill.GetReplica(t.group.ID); replica != nil && !t.group.IsClosed {
		return replica.GetSources()
	}
	return nil
}

func (t *task) tryNextSource() {
	if len(t.untried) == 0 || t.group.IsClosed {
		if !t.shouldFetch {
			t.candidate.retryTime = t.Now() + retryDelay
		}
		t.finishTask(t.shouldFetch)
		return
	}
	t.source, t.untried = t.untried[0], t.untried[1:]
	t.requestEstimate()
}

func (t *task) rejectSource() {
	t.shouldFetch = true
	t.tryNextSource()
}

// callSource calls handle only with an answer about the start of the part, from a replica that is still a member:
// the purge point does not wait for any other.
func (t *task) callSource(method string, own *summary, handle func(*answer)) {
	payload := rpc.EncodeJSON(request{Group: t.group.ID, ReplicaID: t.source.ReplicaID, Offsets: t.part.Range, Summary: own})
	t.Calls.StartCall(t.source.Node, transport.Bulk, method, payload, comparisonTimeout, func(result rpc.Result) {
		var reply answer
		isValid := json.Unmarshal(result.Payload, &reply) == nil && reply.End > t.part.Start &&
			reply.End <= t.part.End && reply.CompactionPoint >= 0
		isMember := slices.ContainsFunc(t.listSources(), func(current catchup.Source) bool {
			return current.ReplicaID == t.source.ReplicaID
		})
		switch {
		case isMember && isValid:
			handle(&reply)
		case isMember && errors.Is(result.Err, nodeerr.ErrOutcomeUnknown):
			t.rejectSource() // backfill gets along with a slower member
		default:
			t.tryNextSource()
		}
	})
}

func (t *task) requestEstimate() {
	t.callSource(methodEstimateRange, nil, func(estimate *answer) {
		switch {
		case estimate.End == t.part.End && estimate.StoredBytes < t.part.StoredBytes/minSurvivingDivisor:
			t.finishTask(true)
		case t.own == nil:
			t.summarizePart()
		default:
			t.requestComparison()
		}
	})
}

// summarizePart also verifies the checksum of every block. It decodes only compacted blocks, which have no digest.
func (t *task) summarizePart() {
	var reader summarizer = newDigestChain(t.part.Start)
	if t.part.CompactionPoint != 0 {
		reader = newRecordHasher(t.part.Start, math.MaxInt64)
	}
	var decodeErr error
	addBlock := func(block *segment.Block) (isAdded bool, _ error) {
		if isAdded, decodeErr = reader.addBlock(block); isAdded {
			t.blocks = append(t.blocks, *block)
		}
		return isAdded, decodeErr
	}
	t.scanBlocks(t.group, t.candidate.store, t.part.Range, noDeadline, addBlock, func(err error) {
		if len(t.blocks) == 0 || decodeErr != nil || t.group.IsClosed {
			t.failTask(err)
			return
		}
		// After a failed read, another task takes the rest.
		if end := t.blocks[len(t.blocks)-1].End; end < t.part.End {
			t.part.End, t.part.IsMovable = end, false
		}
		t.own = new(reader.getSummary())
		t.requestComparison()
	})
}

func (t *task) requestComparison() {
	t.callSource(methodCompareRange, t.own, func(reply *answer) {
		isEqual := t.own.matches(&reply.summary)
		if !isEqual && reply.Offsets == nil {
			t.rejectSource()
			return
		}
		// A file keeps its compaction point. A lower one than the member's would make it readable too early, and one
		// that this group has not committed may never be reached.
		ownPoint := t.part.CompactionPoint
		keepsPoint := reply.CompactionPoint <= ownPoint && ownPoint <= t.group.GetState().CompactionPoint
		t.confirmRelease(func() {
			if isEqual && keepsPoint && t.part.IsMovable && t.mayChangeCandidate() {
				t.moveFile()
			} else {
				t.copyBlocks(reply)
			}
		})
	})
}

func (t *task) confirmRelease(done func()) {
	if t.candidate.isReleased {
		done()
		return
	}
	t.Recovery.ConfirmMajority(t.group.ID, func(isHeld bool) {
		t.candidate.isReleased = t.candidate.isReleased || isHeld
		done()
	})
}

func (t *task) mayChangeCandidate() bool {
	return t.candidate.isReleased && !t.group.IsClosed && !t.Recovery.IsRecovering(t.group.ID)
}

func (t *task) moveFile() {
	const syncCount = 3
	t.Stores.RunStoreJob(t.group, iosched.BackfillWrite, syncCount*t.Scheduler.GetSyncBytes(),
		func(store *segment.Store) (vfs.Usage, error) { return store.MoveFile(t.candidate.store, t.part.Range) },
		func(err error) {
			if err != nil {
				t.failTask(err)
				return
			}
			t.Counters.ReusedBytes += t.part.StoredBytes
			t.finishTask(true)
		})
}

// copyBlocks writes the records of the part that the member has too, if they are all of the member's.
func (t *task) copyBlocks(reply *answer) {
	var blocks []segment.Block
	var err error
	t.Loop.Go(func() { blocks, err = conformBlocks(t.Limits.Segments, t.blocks, t.own, reply) }, func() {
		switch {
		case err != nil:
			t.failTask(err)
		case len(blocks) == 0:
			t.rejectSource()
		default:
			t.part.End, t.blocks = reply.End, nil
			t.writeBlocks(blocks)
		}
	})
}

func (t *task) writeBlocks(blocks []segment.Block) {
	if len(blocks) == 0 || t.group.IsClosed || !t.Disk.HasBackfillSpace(blocks[0].CompactionPoint != 0) {
		t.finishTask(true)
		return
	}
	count := segment.CountBlocksWithin(blocks, t.getJobBytes(iosched.BackfillWrite))
	byteCount := 0
	for index := range count {
		byteCount += len(blocks[index].Encoded)
	}
	t.Stores.RunStoreJob(t.group, iosched.BackfillWrite, byteCount, func(store *segment.Store) (vfs.Usage, error) {
		if count < len(blocks) {
			return store.Write(blocks[:count])
		}
		return store.WriteAndSync(blocks)
	}, func(err error) {
		if err != nil {
			t.failTask(err)
			return
		}
		t.Counters.ReusedBytes += int64(byteCount)
		t.writeBlocks(blocks[count:])
	})
}

// failTask leaves the part to backfill. If the candidate has dropped a damaged range, the rest gets new tasks instead.
func (t *task) failTask(err error) {
	isIntact := len(t.part.Subtract(t.candidate.store.GetCoverage().Written)) == 0
	if isIntact && !t.group.IsClosed {
		t.Logger.Warn("could not reuse quarantined segments; their records will be fetched",
			"group", t.group.ID, "offsets", t.part.Range, "error", err)
		t.candidate.retryTime = t.Now() + retryDelay
	}
	t.finishTask(isIntact)
}

// finishTask has the part tried again unless isDecided. Backfill fetches what the replica lacks of a decided one.
func (t *task) finishTask(isDecided bool) {
	if isDecided {
		t.candidate.undecided = segment.SubtractRanges(t.candidate.undecided, []segment.Range{t.part.Range})
		t.CatchUp.AddGroup(t.group.ID)
	}
	t.deleteDecidedFiles()
}

// deleteDecidedFiles frees the space of copied, rejected and expired records, so that no record is stored twice.
func (t *task) deleteDecidedFiles() {
	if !t.mayChangeCandidate() {
		t.releaseSlot()
		return
	}
	store, end := t.candidate.store, t.part.End
	if len(t.candidate.undecided) > 0 {
		end = t.candidate.undecided[0].Start
	}
	isDone, storedBytes := false, store.GetCoverage().StoredBytes
	t.Stores.RunStoreJob(t.group, iosched.Deletion, vfs.Alignment, func(*segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = store.DeleteStep(end)
		return usage, err
	}, func(err error) {
		next := t.deleteDecidedFiles
		if isDone || err != nil { // the deletion of the quarantine tries again
			next = t.releaseSlot
		}
		t.Stores.PauseForDeletion(t.group, storedBytes-store.GetCoverage().StoredBytes, next)
	})
}

func (t *task) releaseSlot() {
	t.candidate.tasks = slices.DeleteFunc(t.candidate.tasks, func(other *task) bool { return other == t })
	t.taskCount--
	t.StartTasks()
}
