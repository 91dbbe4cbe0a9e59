package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/node/rpc"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/transport"
)

// A replica that a recovery replaces may have the only copy of acknowledged records. Unless the recovery has compared it
// with the recovered log, it moves to datadir.DisplacedName, and stays until an operator deletes it or its topic.
const methodReleaseCopy = "node.release_copy"

// RedundantCopy is a current replica whose records are all in the recovered log, as long as its own log does not change.
type RedundantCopy struct {
	Group     ids.Group `json:"group"`
	Node      ids.Node  `json:"node"`
	StoreID   uint64    `json:"store_id,string"`
	LastTerm  uint64    `json:"last_term"`
	LastIndex uint64    `json:"last_index"`
}

func (s *Service) identifyCopy(g *group.Group) RedundantCopy {
	return RedundantCopy{g.ID, s.Config.ID, g.StoreID, g.GetLastTerm(), g.GetLastIndex()}
}

// releaseCopies needs no answers: after a lost call, a node only keeps a needless copy.
func (s *Service) releaseCopies(copies []RedundantCopy) {
	for _, released := range copies {
		s.Calls.StartCall(released.Node, transport.Control, methodReleaseCopy, rpc.EncodeJSON(released), QuarantineInterval, func(rpc.Result) {})
	}
}

func (s *Service) serveCopyRelease(payload []byte, reply func([]byte)) {
	var released RedundantCopy
	if json.Unmarshal(payload, &released) == nil && s.Groups.FindGroup(released.Group) != nil {
		s.releasedCopies[released.Group] = released
		// If this recovery fails, the release must not apply to a later one from another source.
		s.Loop.After(fillTimeout, func() { delete(s.releasedCopies, released.Group) })
	}
	reply(nil)
}

func hasRecords(g *group.Group) bool { return g.GetWholeHistory().EndOffset > g.GetState().LogStart }

// RemoveExcluded removes a replica that the committed membership has left out. It returns false if the records are
// saved first, in the background.
func (s *Service) RemoveExcluded(g *group.Group, membership *raft.Membership) (isRemoved bool) {
	if !membership.IsRecoveredSince(g.GetMembership()) || !hasRecords(g) || s.releasedCopies[g.ID] == s.identifyCopy(g) {
		s.Replicas.RemoveGroup(g, true)
		return true
	}
	if !slices.Contains(s.displacingGroups, g.ID) {
		s.quarantineDisplaced(g, func(err error) {
			if err != nil && !g.IsClosed {
				s.Logger.Error("could not save a replica that a recovery has replaced; will retry", "group", g.ID, "error", err)
				s.RemoveExcluded(g, membership)
			}
		})
	}
	return false
}

func (s *Service) getDisplacedDirectory() string {
	return path.Join(s.Config.DataDirectory, datadir.DisplacedName)
}

// quarantineDisplaced stops the replica, makes its records independent of the WAL, and only then removes it.
// It reports a failure after QuarantineInterval, which paces the retries.
func (s *Service) quarantineDisplaced(g *group.Group, done func(error)) {
	if slices.Contains(s.displacingGroups, g.ID) {
		done(nodeerr.ErrUnavailable)
		return
	}
	s.displacingGroups = append(s.displacingGroups, g.ID)
	finish := func(err error) {
		s.displacingGroups = slices.DeleteFunc(s.displacingGroups, func(id ids.Group) bool { return id == g.ID })
		done(err)
	}
	s.Rollback.StopReplica(g)
	name := datadir.FormatStoreName(g.ID, g.StoreID)
	directory := path.Join(s.getDisplacedDirectory(), name)
	s.WaitUntil(func() bool { return g.IsClosed || s.Stores.HasOpenStore(g) }, func() {
		if g.IsClosed {
			finish(nodeerr.ErrUnavailable)
			return
		}
		batches := listUnsyncedBatches(g)
		s.Stores.RunStoreJob(g, iosched.BackfillWrite, fillChunkBytes, func(store *segment.Store) (vfs.Usage, error) {
			return s.saveRecentRecords(store, batches, directory, nil)
		}, func(err error) {
			switch {
			case g.IsClosed:
				finish(nodeerr.ErrUnavailable)
			case err != nil:
				s.Loop.After(QuarantineInterval, func() { finish(fmt.Errorf("write %s: %w", directory, err)) })
			default:
				s.Logger.Warn("keeping a replica that a recovery has replaced", "group", g.ID, "directory", directory)
				s.Replicas.RemoveGroup(g, false)
				s.WAL.AfterSync(func() {
					s.WaitUntil(func() bool { return !s.Stores.HasOpenStore(g) && !s.Stores.IsStoreInUse(g) },
						func() { s.moveDisplacedStore(name) })
				})
				finish(nil)
			}
		})
	})
}

// listUnsyncedBatches returns the batches in memory that the segments do not hold durably, uncommitted ones included.
func listUnsyncedBatches(g *group.Group) (batches []segment.Batch) {
	uncommitted := segment.Range{Start: g.GetState().NextOffset, End: g.GetWholeHistory().EndOffset}
	for _, held := range append(g.GetRecentRanges(), uncommitted) {
		for _, unsynced := range held.Subtract(g.GetCoverage().Durable) {
			batches = append(batches, g.GetBatchesInMemory(unsynced, math.MaxInt)...)
		}
	}
	return batches
}

// saveRecentRecords durably writes batches, and the parts of source that refer to WAL files, below directory. It blocks.
// quarantined is nil for a current replica. Otherwise its ranges are written too, and damaged blocks are skipped.
func (s *Service) saveRecentRecords(source *segment.Store, batches []segment.Batch, directory string, quarantined *quarantinedRanges) (vfs.Usage, error) {
	if err := makeDisplacedDirectory(s.FS, directory); err != nil {
		return vfs.Usage{}, err
	}
	recent, total, err := segment.Open(s.FS, path.Join(directory, datadir.DisplacedRecentName), segment.Options{})
	if err != nil {
		return total, err
	}
	write := func(blocks []segment.Block) error {
		usage, err := recent.WriteAndSync(blocks)
		total.Add(usage)
		return err
	}
	err = write(s.Limits.Segments.EncodeBlocks(batches, true))
	for remaining, maxBytes := (segment.Range{End: math.MaxInt64}), fillChunkBytes; err == nil; {
		part, isFound := source.FindPart(remaining)
		if !isFound {
			break
		}
		if remaining.Start = part.End; source.GetReferences(part.Range).RawBytes == 0 && !quarantined.overlapsRange(part.Range) {
			continue
		}
		damageCount := source.GetCoverage().DamageCount
		blocks, usage, readErr := source.ReadBlocks(part.Range, maxBytes)
		source.RaiseAppendTimes(blocks)
		total.Add(usage)
		if quarantined != nil && (errors.Is(readErr, vfs.ErrDamaged) || errors.Is(readErr, fs.ErrNotExist)) {
			if source.GetCoverage().DamageCount > damageCount { // the store has dropped the damaged range
				remaining.Start = part.Start
			} else if maxBytes > 1 { // the error may be that of a later offset
				remaining.Start, maxBytes = part.Start, 1
			}
			continue
		}
		if err, maxBytes = readErr, fillChunkBytes; err == nil {
			remaining.Start, err = blocks[len(blocks)-1].End, write(blocks)
		}
	}
	return total, errors.Join(err, recent.Close())
}

// moveDisplacedStore requires that the replica's tombstone is durable. After a failure, the next start repeats it.
func (s *Service) moveDisplacedStore(name string) {
	source, directory := path.Join(s.Directory.GetStoresDirectory(), name), path.Join(s.getDisplacedDirectory(), name)
	s.Loop.Go(func() {
		destination := path.Join(directory, datadir.DisplacedSegmentsName)
		err := s.FS.Rename(source, destination)
		// saveQuarantinedStore leaves an empty destination if it copies ranges. Remove refuses any other.
		if errors.Is(err, fs.ErrExist) && s.FS.Remove(destination) == nil {
			err = s.FS.Rename(source, destination)
		}
		if err = errors.Join(err, s.FS.SyncDirectory(directory), s.FS.SyncDirectory(path.Dir(source))); err != nil {
			s.Logger.Error("could not move the segments of a displaced replica", "from", source, "to", directory, "error", err)
		}
	}, func() { s.addDisplacedPath(directory) })
}

// releaseDisplacedName gives a completely displaced copy of the store a numbered name, which it returns, or "" if there is none.
// A recovered replica keeps its source's name, and its own displacement must not be taken for a repetition. It blocks.
func (s *Service) releaseDisplacedName(name string) (string, error) {
	directory := path.Join(s.getDisplacedDirectory(), name)
	if _, err := s.FS.List(path.Join(directory, datadir.DisplacedSegmentsName)); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	for number := 1; ; number++ {
		renamed := fmt.Sprintf("%s.%d", directory, number)
		if err := s.FS.Rename(directory, renamed); err == nil {
			return renamed, s.FS.SyncDirectory(s.getDisplacedDirectory())
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
}

func (s *Service) addDisplacedPath(directory string) {
	if known := s.ListDisplacedReplicas(); !slices.Contains(known, directory) {
		s.displacedPaths.Store(new(append(slices.Clip(known), directory)))
	}
}

// listDisplacedNames blocks.
func (s *Service) listDisplacedNames() ([]string, error) {
	names, err := s.FS.List(s.getDisplacedDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// tickDisplaced deletes the displaced replicas of deleted topics, and notices those that an operator has deleted.
func (s *Service) tickDisplaced() {
	known := s.displacedPaths.Load()
	if known != nil && len(*known) == 0 || s.isListingDisplaced || !s.IsDue(QuarantineInterval, 0) ||
		len(s.Stores.ListPendingDeletions()) > 0 {
		return
	}
	s.isListingDisplaced = true
	var names, kept []string
	var err error
	s.Loop.Go(func() { names, err = s.listDisplacedNames() }, func() {
		if s.isListingDisplaced = false; err != nil {
			s.Logger.Warn("could not list displaced replicas; will retry", "error", err)
			return
		}
		for _, name := range names {
			directory := path.Join(s.getDisplacedDirectory(), name)
			if id, _, isStore := datadir.ParseStoreName(name); isStore && s.Metadata.GetCatalog().IsDeleted(id) {
				s.Stores.DeleteTree(directory)
			} else if isStore {
				kept = append(kept, directory)
			}
		}
		s.displacedPaths.CompareAndSwap(known, &kept)
	})
}

// ListDisplacedReplicas returns their directories. Any goroutine may call it.
func (s *Service) ListDisplacedReplicas() []string {
	if known := s.displacedPaths.Load(); known != nil {
		return *known
	}
	return nil
}
