package metadata

import (
	"bytes"
	"time"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/access"
	"pacelog/internal/node/reads"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

const (
	catalogReadBytes  = 4 << 20
	catalogRetryDelay = 50 * time.Millisecond
	// MetadataDownTimeout is how long a starting node waits for the metadata group before it trusts its
	// own copy of the catalog.
	MetadataDownTimeout = 3 * time.Second
)

// CatalogUpdate is a catalog with what the loop would otherwise scan all groups for.
type CatalogUpdate struct {
	Catalog     *controller.Catalog
	Change      controller.Change // since the last published catalog
	LocalGroups []ids.Group       // the result of Catalog.ListNodeGroups for this node
}

// catalogReader follows the local replica of the metadata group.
type catalogReader struct {
	// generation changes when the replica is replaced, which abandons the reads in progress.
	generation uint64
	partial    CatalogUpdate
	readOffset int64
	// offset is where the published catalog ends. A prefix of a compacted log is not a past state, so a
	// catalog is published only at the replica's applied offset.
	offset int64
}

// GetCatalog returns the latest local catalog with one atomic load. It is available while the metadata
// group is down. Until it has loaded, its Nodes map is empty.
func (s *Service) GetCatalog() *controller.Catalog { return s.catalog.Load() }

// IsCatalogCurrent reports whether the catalog has caught up with the metadata group since the process
// started, or the group is down. Until then a missing topic may exist.
func (s *Service) IsCatalogCurrent() bool { return s.isCatalogCurrent.Load() }

// IsMetadataDown reports whether the node has run for MetadataDownTimeout, and knows no other node that leads the
// metadata group. Waiting would then not make its catalog current.
func (s *Service) IsMetadataDown() bool { return s.isMetadataDown.Load() }

func (s *Service) RestartCatalog() {
	reader := &s.reader
	reader.generation++
	reader.partial, reader.readOffset, reader.offset = CatalogUpdate{Catalog: controller.NewCatalog()}, 0, 0
	s.readCatalog(reader.generation)
}

func (s *Service) readCatalog(generation uint64) {
	reader := &s.reader
	if s.IsStopped() || generation != reader.generation || s.Groups.FindGroup(ids.MetadataGroup) == nil {
		return
	}
	request := &reads.Request{
		Groups: []reads.GroupRead{
			{Group: ids.MetadataGroup, Offset: reader.readOffset, MaxBytes: catalogReadBytes, Term: access.NoTerm},
		},
		Consistency: access.Local, MinBytes: 1, MaxBytes: catalogReadBytes, MaxWait: time.Minute,
	}
	// The prefix below a gap can be older than a catalog that this node has already acted on.
	commitOffset := s.Groups.FindGroup(ids.MetadataGroup).GetState().NextOffset
	request.Done = func() {
		part := &request.Groups[0]
		if part.Err != nil || part.NextOffset == part.Offset {
			s.Loop.After(catalogRetryDelay, func() { s.readCatalog(generation) })
			return
		}
		update := reader.partial
		var err error
		s.Loop.Go(func() { err = update.applyChunks(part, s.Config.ID) }, func() {
			if s.IsStopped() || generation != reader.generation {
				return
			}
			if err != nil {
				s.Events.HaltWithError(err)
				return
			}
			reader.partial, reader.readOffset = update, part.NextOffset
			if part.NextOffset >= max(part.Position.LogEnd, commitOffset) {
				reader.offset = part.NextOffset
				reader.partial.Change = controller.Change{}
				s.publishCatalog(update)
				// A node that restarts while the metadata group is down has only its saved commit index, and
				// would otherwise forget recent topics and accept recently revoked users.
				if g := s.Groups.FindGroup(ids.MetadataGroup); g != nil && g.SaveCommit() {
					s.WAL.RequestWrite()
				}
			}
			s.readCatalog(generation)
		})
	}
	s.Reads.StartRead(request, true)
}

func (u *CatalogUpdate) applyChunks(part *reads.GroupRead, localNode ids.Node) error {
	var records []batch.Record
	for _, chunk := range part.Chunks {
		for data := range batch.Split(chunk) {
			if err := data.VisitRecords(func(record *batch.Record) bool {
				records = append(records, batch.Record{
					Offset: record.Offset, Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value),
				})
				return true
			}); err != nil {
				return err
			}
		}
	}
	catalog, err := u.Catalog.Apply(records)
	if err != nil {
		return err
	}
	u.Catalog = catalog
	u.Change.AddRecords(records)
	if u.Change.AffectsPlacements {
		u.LocalGroups = catalog.ListNodeGroups(localNode)
	}
	return nil
}

func (s *Service) publishCatalog(update CatalogUpdate) {
	s.NoteActivity()
	s.recordDeletedVoters(update.Catalog)
	s.catalog.Store(update.Catalog)
	s.Events.HandleCatalogChange(update)
	s.checkCatalogCurrent()
	s.ReleaseCatalogWaiters()
}

// IsCatalogFresh reports whether the local catalog reflects the metadata group to within about a second.
func (s *Service) IsCatalogFresh() bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return g != nil && g.IsInStep() && g.GetLeader() != ids.NoNode && s.reader.offset > 0 &&
		s.reader.offset == g.GetState().NextOffset && (g.LedTerm == 0 || g.IsEstablishedLeader())
}

func (s *Service) checkCatalogCurrent() {
	leader, hasWaited := s.Routes.GetGroupView(ids.MetadataGroup).Leader, s.Now()-s.GetStartTime() > MetadataDownTimeout
	s.isMetadataDown.Store(hasWaited && (leader == ids.NoNode || leader == s.Config.ID))
	if !s.isCatalogCurrent.Load() && (s.IsCatalogFresh() ||
		(hasWaited && leader == ids.NoNode && s.reader.offset > 0)) {
		s.isCatalogCurrent.Store(true)
		s.Routes.AdvanceTopologyVersion()
	}
}

func (s *Service) GetCatalogVersion() replica.Version {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil {
		return replica.Version{}
	}
	return replica.Version{Generation: raft.GetGeneration(g.GetTerm()), Number: s.reader.offset}
}
