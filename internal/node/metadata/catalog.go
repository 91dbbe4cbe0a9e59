package metadata

import (
	"bytes"
	"hash/crc32"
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
	// backlogStallTimeout is how long a reader with a backlog may make no progress before a transfer can start.
	backlogStallTimeout = 5 * time.Second
	// MetadataDownTimeout is how long a starting node waits for the metadata group before it trusts its
	// own copy of the catalog.
	MetadataDownTimeout = 3 * time.Second
)

// CatalogUpdate is a catalog with what the loop would otherwise scan all groups for.
type CatalogUpdate struct {
	Catalog     *controller.Catalog
	Change      controller.Change   // since the last published catalog
	LocalGroups []ids.Group         // with Change.AffectsAllGroups, the result of Catalog.ListNodeGroups for this node
	Previous    *controller.Catalog // the last published catalog; set only during the publication
}

// catalogReader follows the local replica of the metadata group.
type catalogReader struct {
	// generation changes when the replica is replaced, which abandons the reads in progress.
	generation uint64
	partial    CatalogUpdate
	readOffset int64
	// offset is where the last complete catalog ends. A prefix of a compacted log is not a past state, so a
	// catalog is published only at the replica's applied offset.
	offset int64
	// backlogBytes is what has been applied above offset, most recently at progressTime.
	backlogBytes int
	progressTime time.Duration
}

// isReadingBacklog reports that the reader is advancing through more than catalogReadBytes. A concurrent transfer
// would hold a second copy of those records in memory.
func (s *Service) isReadingBacklog() bool {
	return s.reader.backlogBytes > catalogReadBytes && s.Now()-s.reader.progressTime < backlogStallTimeout
}

// GetCatalog returns the latest local catalog with one atomic load. It is available while the metadata
// group is down. Until it has loaded, its Nodes map is empty.
func (s *Service) GetCatalog() *controller.Catalog { return s.catalog.Load() }

// GetCommandVersion is GetCatalogVersion for any goroutine. It is never ahead of a later result of GetCatalog. Its
// generation may lag by a tick.
func (s *Service) GetCommandVersion() controller.Version { return *s.commandVersion.Load() }

func (s *Service) publishCommandVersion() {
	stored := s.GetCatalogVersion()
	current := s.GetCatalog().GetVersion(stored.Generation, stored.Number)
	// Two recoveries that know nothing of each other can reach the same generation.
	for _, recovery := range s.Directory.GetIdentity().Lineage {
		current.Origin ^= uint64(crc32.ChecksumIEEE([]byte(recovery.ID)))
	}
	if current != s.GetCommandVersion() {
		s.commandVersion.Store(new(current))
	}
}

// IsCatalogCurrent reports that the catalog has caught up since the process started, with the metadata group or else
// with every live peer, and is not known to lag now. It proves nothing: a definite answer needs ConfirmCatalog.
func (s *Service) IsCatalogCurrent() bool { return s.isCatalogCurrent.Load() }

// IsCatalogFromPeer reports that the catalog is ahead of the local replica, so that a restart would load an older one.
func (s *Service) IsCatalogFromPeer() bool { return s.isCatalogFromPeer }

// IsMetadataDown reports whether the node has run for MetadataDownTimeout, knows no other node that leads the
// metadata group, and has the catalogs of its live peers. Waiting would then not make its catalog current.
func (s *Service) IsMetadataDown() bool { return s.isMetadataDown.Load() }

func (s *Service) RestartCatalog() {
	reader := &s.reader
	reader.generation++
	reader.backlogBytes = 0
	reader.partial, reader.readOffset, reader.offset = CatalogUpdate{Catalog: controller.NewCatalog(), Change: controller.NewCompleteChange()}, 0, 0
	s.readCatalog(reader.generation)
}

func (s *Service) readCatalog(generation uint64) {
	reader := &s.reader
	if s.IsStopped() || generation != reader.generation || s.Groups.FindGroup(ids.MetadataGroup) == nil {
		return
	}
	s.readCatalogLog(reader.readOffset, time.Minute, func(part *reads.GroupRead, isEnd bool) {
		if part == nil {
			s.Loop.After(catalogRetryDelay, func() { s.readCatalog(generation) })
			return
		}
		update := reader.partial
		var err error
		s.Loop.Go(func() { err = update.applyChunks(part, s.GetCatalog(), s.Config.ID) }, func() {
			if s.IsStopped() || generation != reader.generation {
				return
			}
			if err != nil {
				s.Events.HaltWithError(err)
				return
			}
			reader.partial, reader.readOffset = update, part.NextOffset
			reader.progressTime = s.Now()
			for _, chunk := range part.Chunks {
				reader.backlogBytes += len(chunk)
			}
			if isEnd {
				reader.offset, reader.backlogBytes = part.NextOffset, 0
				reader.partial.Change, reader.partial.LocalGroups = controller.Change{}, nil
				if stored := s.getStoredVersion(); !s.isCatalogFromPeer || !stored.IsBefore(s.publishedVersion) {
					s.publishCatalog(update, stored, false)
				}
				// A node that restarts while the metadata group is down has only its saved commit index, and
				// would otherwise forget recent topics.
				if g := s.Groups.FindGroup(ids.MetadataGroup); g != nil && g.SaveCommit() {
					s.WAL.RequestWrite()
				}
			}
			s.readCatalog(generation)
		})
	})
}

// readCatalogLog reads the local replica. part is nil unless the read advanced. isEnd means that the records up to
// part.NextOffset are a past state of the catalog.
func (s *Service) readCatalogLog(offset int64, maxWait time.Duration, done func(part *reads.GroupRead, isEnd bool)) {
	request := &reads.Request{
		Groups:      []reads.GroupRead{{Group: ids.MetadataGroup, Offset: offset, MaxBytes: catalogReadBytes, Term: access.NoTerm}},
		Consistency: access.Local, MinBytes: 1, MaxBytes: catalogReadBytes, MaxWait: maxWait,
	}
	// The prefix below a gap can be older than a catalog that this node has already acted on.
	commitOffset := s.Groups.FindGroup(ids.MetadataGroup).GetState().NextOffset
	request.Done = func() {
		if part := &request.Groups[0]; part.Err != nil || part.NextOffset == part.Offset {
			done(nil, false)
		} else {
			done(part, part.NextOffset >= max(part.Position.LogEnd, commitOffset))
		}
	}
	s.Reads.StartRead(request, true)
}

func (u *CatalogUpdate) applyChunks(part *reads.GroupRead, published *controller.Catalog, localNode ids.Node) error {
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
	catalog, err := u.Catalog.ApplySharingUsers(records, published)
	if err != nil {
		return err
	}
	u.Change.AddRecords(records, u.Catalog, catalog)
	if u.Catalog = catalog; u.Change.AffectsAllGroups {
		u.LocalGroups = catalog.ListNodeGroups(localNode)
	}
	return nil
}

func (s *Service) publishCatalog(update CatalogUpdate, catalogVersion replica.Version, isFromPeer bool) {
	s.NoteActivity()
	s.ExtendTickExpiry()
	update.Previous = s.GetCatalog()
	// With a peer's catalog, update does not start at the published one. The generation decides which settings are lost.
	if isFromPeer || s.isCatalogFromPeer || catalogVersion.Generation != s.publishedVersion.Generation {
		update.Change = controller.NewCompleteChange()
		update.LocalGroups = update.Catalog.ListNodeGroups(s.Config.ID)
	}
	s.publishedVersion, s.isCatalogFromPeer = catalogVersion, isFromPeer
	s.recordDeletedVoters(update.Catalog)
	s.catalog.Store(update.Catalog)
	s.publishCommandVersion()
	s.Events.HandleCatalogChange(update)
	s.checkCatalogCurrent()
	s.ReleaseCatalogWaiters()
}

// IsCatalogFresh reports whether the local catalog reflects the metadata group to within about a second.
func (s *Service) IsCatalogFresh() bool {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	return s.isFollowingLeader() && s.reader.offset > 0 &&
		s.reader.offset == g.GetState().NextOffset && (g.LedTerm == 0 || g.IsEstablishedLeader())
}

func (s *Service) checkCatalogCurrent() {
	// The first entry after a recovery makes the local replica the newer one, without a record.
	if stored := s.getStoredVersion(); s.isCatalogFromPeer && s.publishedVersion.IsBefore(stored) && s.reader.readOffset == s.reader.offset {
		s.publishCatalog(s.reader.partial, stored, false)
	}
	s.publishCommandVersion()
	s.tickComparisons()
	s.tickReplicaCheck()
	leader := s.Routes.GetGroupView(ids.MetadataGroup).Leader
	hasCompared := s.Now()-s.GetStartTime() > MetadataDownTimeout && s.hasPeerCatalogs()
	s.isMetadataDown.Store(hasCompared && (leader == ids.NoNode || leader == s.Config.ID))
	comparison := s.comparisons.byNode[leader]
	hasLeaderCatalog := comparison != nil && comparison.version.Number > 0
	s.updateMissedChanges()
	s.updateRecoveryStatus()
	if s.IsCatalogFresh() || hasCompared && (leader == ids.NoNode || hasLeaderCatalog) && s.publishedVersion.Number > 0 {
		s.hasLoadedCatalog = true
	}
	s.confirmStart()
	s.tickLoginLease()
	if isCurrent := s.hasLoadedCatalog && !s.isBehindPeer(); s.isCatalogCurrent.Swap(isCurrent) != isCurrent {
		s.Routes.AdvanceTopologyVersion()
	}
}

// GetCatalogVersion returns the version of GetCatalog.
func (s *Service) GetCatalogVersion() replica.Version {
	if s.isCatalogFromPeer || s.getStoredVersion().Number == 0 {
		return s.publishedVersion
	}
	return s.getStoredVersion() // an election can change its generation
}

// getStoredVersion returns the version of the local replica's catalog, which is zero until one has loaded.
func (s *Service) getStoredVersion() replica.Version {
	g := s.Groups.FindGroup(ids.MetadataGroup)
	if g == nil || s.reader.offset == 0 {
		return replica.Version{}
	}
	// A catalog is of a generation only once it includes the records before that generation's first term.
	term := min(g.GetTermAt(g.GetCommitIndex()), g.GetTermStarts().GetTermAtOffset(s.reader.offset))
	return replica.Version{Generation: raft.GetGeneration(term), Number: s.reader.offset}
}
