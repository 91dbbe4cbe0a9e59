// Package reuse fills the gaps of a new replica from the quarantined segments of its node, instead of fetching them.
//
// Nothing about a quarantined store is trusted. A range enters the replica only once a current member has confirmed
// that it holds exactly the same records, so the result is that of a backfill from that member. journal/repair.md
// gives the reasons.
package reuse

import (
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/segment"
)

const (
	// maxTaskCount tasks overlap their reads, their decoding and the members' answers. Each holds at most two segments
	// in memory, and needs memoryPerTask of the node's limit.
	maxTaskCount  = 4
	memoryPerTask = 128 << 20
	// retryDelay follows a disk error, or a task for which no member could answer.
	retryDelay = 500 * time.Millisecond
)

// Service is both ends of the comparisons on one node.
type Service struct {
	*process.Context
	Dependencies

	isListed    bool
	candidates  []*candidate
	taskCount   int
	nextSource  int // rotates the members that are asked first
	servedCount int // the comparisons that run for other nodes
}

// candidate is a quarantined store that may still be of use.
type candidate struct {
	group     ids.Group
	directory string
	store     *segment.Store // nil until its group's replica has a gap
	isOpening bool
	// undecided is the sorted ranges that backfill does not fetch yet. It includes those of tasks.
	undecided []segment.Range
	tasks     []*task
	retryTime time.Duration
	// isReleased means that a majority has held the group without this store. Until then its files do not change.
	isReleased bool
}

// Init must precede any other call.
func (s *Service) Init(context *process.Context, dependencies Dependencies) {
	s.Context, s.Dependencies = context, dependencies
}

// StartReuse lists the quarantined stores. Only a start adds any.
func (s *Service) StartReuse() {
	s.Calls.RegisterHandler(methodEstimateRange, s.serveEstimate)
	s.Calls.RegisterHandler(methodCompareRange, s.serveComparison)
	current := s.Directory.GetIdentity()
	var found []*candidate
	var err error
	s.Loop.Go(func() { found, err = s.listCandidates(current) }, func() {
		if err != nil {
			s.Logger.Warn("could not list all quarantined segments; their records will be fetched", "error", err)
		}
		s.candidates, s.isListed = found, true
	})
}

// listCandidates blocks. It omits the metadata group, which is small and which every other step waits for.
func (s *Service) listCandidates(current datadir.Identity) (found []*candidate, err error) {
	directories, err := s.Directory.ListQuarantined(current)
	for _, directory := range directories {
		names, listErr := s.Directory.ListStores(directory)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if id, _, isStore := datadir.ParseStoreName(name); isStore && id != ids.MetadataGroup {
				found = append(found, &candidate{
					group: id, directory: path.Join(directory, datadir.StoresName, name),
					undecided: []segment.Range{{End: math.MaxInt64}},
				})
			}
		}
	}
	return found, err
}

// IsReusing reports whether a task is running.
func (s *Service) IsReusing() bool { return s.taskCount > 0 }

// ListGapsToFetch returns the gaps of g that no quarantined store may fill.
func (s *Service) ListGapsToFetch(g *group.Group) []segment.Range {
	gaps := g.GetGaps()
	for _, c := range s.candidates {
		if c.group == g.ID {
			gaps = segment.SubtractRanges(gaps, c.undecided)
		}
	}
	return gaps
}

// PostponeDeletion is called for a quarantined store that no recovery needs. If it returns false, the store is
// never used again.
func (s *Service) PostponeDeletion(directory string) bool {
	index := slices.IndexFunc(s.candidates, func(c *candidate) bool { return c.directory == directory })
	if index < 0 {
		return !s.isListed
	}
	c := s.candidates[index]
	placement := s.Metadata.GetCatalog().Groups[c.group]
	isPlacedHere := placement != nil && slices.Contains(placement.Voters, s.Config.ID)
	// On a full disk, the new replica may be waiting for this space.
	if c.isBusy() || isPlacedHere && !s.Disk.IsFull() {
		return true
	}
	s.dropCandidate(c)
	return false
}

func (c *candidate) isBusy() bool { return c.isOpening || len(c.tasks) > 0 }

// dropCandidate leaves the remaining gaps to backfill. A store holds no descriptor, so it needs no Close.
func (s *Service) dropCandidate(dropped *candidate) {
	s.candidates = slices.DeleteFunc(slices.Clone(s.candidates), func(c *candidate) bool { return c == dropped })
	s.CatchUp.AddGroup(dropped.group)
	if len(s.candidates) == 0 && s.Counters.ReusedBytes > 0 {
		s.Logger.Info("finished reusing quarantined segments", "reused_bytes", s.Counters.ReusedBytes)
	}
}

// StartTasks serves the candidates in order, so that the first replicas are complete early.
func (s *Service) StartTasks() {
	if len(s.candidates) == 0 || s.IsStopped() {
		return
	}
	for _, c := range s.candidates {
		if s.hasFreeSlot() && s.Now() >= c.retryTime && s.Backfill.GetReplica(c.group) != nil &&
			!s.Recovery.IsRecovering(c.group) {
			s.advanceCandidate(c, s.Groups.FindGroup(c.group))
		}
	}
}

func (s *Service) hasFreeSlot() bool {
	return s.taskCount < min(max(int(s.Config.MemoryLimitBytes/memoryPerTask), 1), maxTaskCount)
}

func (s *Service) advanceCandidate(c *candidate, g *group.Group) {
	if len(g.GetGaps()) == 0 && !g.IsVoter() {
		return // its first checkpoint may still come
	}
	c.undecided = intersectRanges(c.undecided, g.GetGaps())
	if c.store != nil {
		c.undecided = intersectRanges(c.undecided, c.store.GetCoverage().Written)
	}
	switch {
	case len(c.undecided) == 0 && !c.isBusy():
		s.dropCandidate(c)
	case c.store != nil:
		for part, isFound := c.findNextPart(); isFound && s.hasFreeSlot(); part, isFound = c.findNextPart() {
			s.startTask(c, g, part)
		}
	case !c.isOpening:
		s.openCandidate(c)
	}
}

func (s *Service) openCandidate(c *candidate) {
	c.isOpening = true
	s.taskCount++
	var store *segment.Store
	var err error
	s.Loop.Go(func() { store, _, err = segment.Open(s.FS, c.directory, s.Limits.Segments) }, func() {
		c.store, c.isOpening = store, false
		s.taskCount--
		if err != nil {
			s.Logger.Warn("could not open quarantined segments; their records will be fetched", "error", err)
			s.dropCandidate(c)
		}
		s.StartTasks()
	})
}

// findNextPart returns the first undecided part that has no task.
func (c *candidate) findNextPart() (segment.Part, bool) {
	waiting := c.undecided
	for _, running := range c.tasks {
		waiting = segment.SubtractRanges(waiting, []segment.Range{running.part.Range})
	}
	if len(waiting) == 0 {
		return segment.Part{}, false
	}
	return c.store.FindPart(waiting[0])
}

func intersectRanges(ranges, others []segment.Range) []segment.Range {
	return segment.SubtractRanges(ranges, segment.SubtractRanges(ranges, others))
}
