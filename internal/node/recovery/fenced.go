package recovery

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/raft"
)

// Fenced data is from before a recovery of the metadata group that this node missed. Nothing deletes, reuses or copies
// it. It only becomes a recovery's sole source, if the operator chooses it.

// fencedGroups lists the groups in each fenced directory. It is immutable.
type fencedGroups map[string][]ids.Group

func (s *Service) getFencedGroups() fencedGroups {
	if fenced := s.fencedGroups.Load(); fenced != nil {
		return *fenced
	}
	return nil
}

// ListFencedDirectories may be called from any goroutine.
func (s *Service) ListFencedDirectories() []string {
	return slices.Sorted(maps.Keys(s.getFencedGroups()))
}

// refreshFencedGroups repeats itself until an operator has deleted all fenced directories. Only a start adds any.
func (s *Service) refreshFencedGroups() {
	if s.IsStopped() || len(s.Directory.GetIdentity().Lineage) == 0 {
		return
	}
	known, fenced, current := s.getFencedGroups(), fencedGroups{}, s.Directory.GetIdentity()
	var err error
	s.Loop.Go(func() {
		var directories []string
		directories, err = s.listFencedPaths(datadir.Identity{})
		for _, directory := range directories {
			groups, isKnown := known[directory]
			if !isKnown {
				positions, readErr := s.readGenerations(directory)
				groups, err = slices.Sorted(maps.Keys(positions)), errors.Join(err, s.ignoreSectorErrors(readErr, current))
			}
			fenced[directory] = groups
		}
	}, func() {
		if err == nil {
			s.fencedGroups.Store(&fenced)
		}
		if len(fenced) > 0 || err != nil {
			s.Loop.After(QuarantineInterval, s.refreshFencedGroups)
		}
	})
}

// listFencedPaths is a directoryLister.
func (s *Service) listFencedPaths(datadir.Identity) (paths []string, err error) {
	directories, err := s.Directory.ListFenced()
	for _, directory := range directories {
		paths = append(paths, directory.Path)
	}
	return paths, err
}

// loadFenced is loadCopies for the fenced replicas. A group ID or a generation from after the fence belongs to a history
// that the catalog has not ordered.
func (s *Service) loadFenced(id ids.Group, done func([]quarantinedReplica, error)) {
	var directories []datadir.FencedDirectory
	var listErr error
	s.Loop.Go(func() { directories, listErr = s.Directory.ListFenced() }, func() {
		if len(directories) == 0 {
			done(nil, listErr)
			return
		}
		generation := slices.MinFunc(directories, func(a, b datadir.FencedDirectory) int { return int(a.Generation) - int(b.Generation) }).Generation
		s.loadCopies(id, s.listFencedPaths, true, func(found []quarantinedReplica, readErr error) {
			for index, candidate := range found {
				limit := generation // also for a store that an interrupted recovery has moved
				for _, directory := range directories {
					if strings.HasPrefix(candidate.directory, directory.Path) {
						limit = directory.Generation
					}
				}
				found[index].isUnordered = raft.GetGeneration(candidate.group.GetHighestTerm(nil)) >= limit || !s.Metadata.GetCatalog().IsCreatedBefore(id, limit)
			}
			done(found, readErr)
		})
	})
}
