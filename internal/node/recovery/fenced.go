package recovery

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/raft"
	"pacelog/internal/storage/wal"
)

// Fenced data is from before a recovery of the metadata group that this node missed. Nothing deletes, reuses or copies
// it. It only becomes a recovery's sole source, if the operator chooses it.

// fencedGroups describes each fenced directory. It is immutable.
type fencedGroups map[string]fencedContent

type fencedContent struct {
	groups []ids.Group
	peers  []ids.Node // that its WAL names
}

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

func (s *Service) listFencedContents() (contents []fencedContent) {
	fenced := s.getFencedGroups()
	for _, directory := range slices.Sorted(maps.Keys(fenced)) {
		contents = append(contents, fenced[directory])
	}
	return contents
}

// ListFencedPeers returns the nodes that the fenced WALs name. A recovery may have forgotten one of them, with the groups
// that only it holds. It may be called from any goroutine.
func (s *Service) ListFencedPeers() (peers []ids.Node) {
	for _, content := range s.listFencedContents() {
		peers = append(peers, content.peers...)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// readFencedContent returns what is readable, also after an error. It blocks.
func (s *Service) readFencedContent(directory string) (fencedContent, error) {
	positions, err := s.readGenerations(directory)
	isPeer := map[ids.Node]bool{}
	var decoder walwriter.Decoder
	walErr := wal.SalvagePayloads(s.FS, path.Join(directory, datadir.WALDirectoryName), func(sequence uint64, payload []byte) error {
		return decoder.VisitRecords(sequence, payload, func(record walwriter.Record) error {
			if record.Kind == walwriter.RecordPeerPosition {
				isPeer[ids.Node(record.ID)] = true
			}
			return nil
		})
	})
	if !datadir.IsMissingOrDamaged(walErr) {
		err = errors.Join(err, walErr)
	}
	return fencedContent{slices.Sorted(maps.Keys(positions)), slices.Sorted(maps.Keys(isPeer))}, err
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
			content, isKnown := known[directory]
			if !isKnown {
				var readErr error
				content, readErr = s.readFencedContent(directory)
				err = errors.Join(err, s.ignoreSectorErrors(readErr, current))
			}
			fenced[directory] = content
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
