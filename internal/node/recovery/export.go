package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pacelog/internal/batch"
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

// Before a recovery gives anything up, every node exports the intact batches of the group that the recovered log lacks. The
// comparison uses only the batches' own headers, so a mistake of the salvage or of the plan destroys nothing.
const (
	methodExport = "node.export_omitted"
	// exportTimeout allows for a node that copies a whole replica. A repeated export rewrites the same files.
	exportTimeout = 6 * time.Hour
)

// Exporter is a node that may hold batches of the group.
type Exporter struct {
	Node ids.Node `json:"node"`
	// ConflictOffset, unless nil, is where one of its copies forks from the recovered log. Equal terms prove nothing from there on.
	ConflictOffset *int64 `json:"conflict_offset,omitempty"`
	// IsAbandoned means that the operator has given up the node's data, so a failed export does not stop the recovery.
	IsAbandoned bool `json:"is_abandoned,omitempty"`
}

type exportRequest struct {
	Group ids.Group `json:"group"`
	Kept  TermRuns  `json:"kept"`
	// SourceStoreID is set on the source's own node. The recovery keeps that store.
	SourceStoreID *uint64 `json:"source_store_id,omitempty"`
}

// exportLostRanges is exportOmitted for a group that has a leader, and keeps all other offsets.
func (s *Service) exportLostRanges(g *group.Group, lost []segment.Range, exporters []Exporter, done func(error)) {
	if len(lost) == 0 {
		exporters = nil
	}
	for index := range exporters {
		exporters[index].ConflictOffset = nil
	}
	s.callExporters(g.ID, &g.StoreID, listRunsExcept(lost), exporters, done)
}

// exportOmitted makes the request's exporters save what g lacks. g has all the records that the recovery will keep, and an open store.
func (s *Service) exportOmitted(g *group.Group, request *Request, done func(error)) {
	if len(request.Exporters) == 0 {
		done(nil)
		return
	}
	if g.IsClosed || s.IsStopped() {
		done(nodeerr.ErrUnavailable)
		return
	}
	// A flush during the listing moves batches from memory to the store.
	plannedGaps, unsynced := g.GetGaps(), listKeptRuns(g, nil)
	var stored TermRuns
	s.Stores.RunStoreJob(g, iosched.BackfillRead, fillChunkBytes, func(store *segment.Store) (vfs.Usage, error) {
		damageCount := store.GetCoverage().DamageCount
		if stored = listStoredRuns(store); store.GetCoverage().DamageCount > damageCount {
			return vfs.Usage{}, saveDamage(store, vfs.ErrDamaged)
		}
		return vfs.Usage{}, nil
	}, func(err error) {
		if newGaps := segment.SubtractRanges(g.GetGaps(), plannedGaps); err == nil && len(newGaps) > 0 {
			err = fmt.Errorf("offsets %v are damaged; repeat the command to see what is lost", newGaps)
		}
		if err != nil {
			done(fmt.Errorf("list the batches that the recovery keeps: %w", err))
			return
		}
		kept := listKeptRuns(g, append(stored, unsynced...))
		s.exportWALs(g.ID, request.fencedStores, kept, func(err error) {
			if err != nil {
				done(fmt.Errorf("export the records that the recovery omits: %w", err))
			} else {
				s.callExporters(g.ID, &g.StoreID, kept, request.Exporters, done)
			}
		})
	})
}

// exportWALs saves what kept lacks from the WALs of the incarnations that hold storeDirectories.
func (s *Service) exportWALs(id ids.Group, storeDirectories []string, kept TermRuns, done func(error)) {
	if len(storeDirectories) == 0 {
		done(nil)
		return
	}
	writer, current := s.newExportWriter(id, kept), s.Directory.GetIdentity()
	var errs []error
	s.Loop.Go(func() {
		for _, directory := range storeDirectories {
			errs = append(errs, visitWALBatches(s.FS, path.Dir(path.Dir(directory)), id, func(data batch.Batch) { writer.addBatch(data, false) }))
		}
		errs = []error{s.ignoreSectorErrors(errors.Join(errs...), current), writer.flush()}
	}, func() {
		s.noteExport(writer)
		done(errors.Join(errs...))
	})
}

// exportUnproven saves the unproven batches of quarantined copies, whose node may have missed the recovery's export.
func (s *Service) exportUnproven(id ids.Group, copies []quarantinedReplica, done func(error)) {
	var directories []string
	var unproven []segment.Range
	for _, old := range copies {
		if batches := old.group.GetWholeHistory().UnprovenBatches; len(batches) > 0 {
			directories, unproven = append(directories, old.directory), append(unproven, batches...)
		}
	}
	slices.SortFunc(unproven, func(a, b segment.Range) int { return cmp.Compare(a.Start, b.Start) })
	s.exportWALs(id, directories, listRunsExcept(unproven), done)
}

func (s *Service) callExporters(id ids.Group, sourceStoreID *uint64, kept TermRuns, exporters []Exporter, done func(error)) {
	if len(exporters) == 0 {
		done(nil)
	}
	openCount, errs := len(exporters), make([]error, len(exporters))
	for index, exporter := range exporters {
		request := exportRequest{Group: id, Kept: slices.Clone(kept)}
		for i := 0; i < len(kept) && exporter.ConflictOffset != nil; i++ {
			request.Kept[i].End = min(kept[i].End, *exporter.ConflictOffset)
		}
		if exporter.Node == s.Config.ID {
			request.SourceStoreID = sourceStoreID
		}
		s.Calls.StartCall(exporter.Node, transport.Bulk, methodExport, rpc.EncodeJSON(request), exportTimeout, func(result rpc.Result) {
			if _, err := unwrapCopyReply(result); err != nil && !exporter.IsAbandoned {
				errs[index] = fmt.Errorf("node %d could not export the records that the recovery omits, so nothing was given up; "+
					"repair that node, or give up its data with --abandon-nodes: %s", exporter.Node, err.Error())
			}
			if openCount--; openCount == 0 {
				done(errors.Join(errs...))
			}
		})
	}
}

// serveExport scans this node's current replica, its WALs and its quarantined stores.
func (s *Service) serveExport(payload []byte, reply func([]byte)) {
	var request exportRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		reply(wrapCopyReply(nil, err))
		return
	}
	if slices.Contains(s.exportingGroups, request.Group) {
		reply(wrapCopyReply(nil, fmt.Errorf("an earlier export of group %d is still running", request.Group)))
		return
	}
	s.exportingGroups = append(s.exportingGroups, request.Group)
	writer := s.newExportWriter(request.Group, request.Kept)
	finish := func(err error) {
		s.exportingGroups = slices.DeleteFunc(s.exportingGroups, func(id ids.Group) bool { return id == request.Group })
		s.noteExport(writer)
		reply(wrapCopyReply(nil, err))
	}
	var skippedStores []string
	if request.SourceStoreID != nil {
		skippedStores = append(skippedStores, datadir.FormatStoreName(request.Group, *request.SourceStoreID))
	}
	g, current := s.Groups.FindGroup(request.Group), s.Directory.GetIdentity()
	var unsynced []segment.Batch
	if g != nil && slices.Contains(skippedStores, datadir.FormatStoreName(g.ID, g.StoreID)) {
		g = nil
	} else if g != nil {
		unsynced, skippedStores = listUnsyncedBatches(g), append(skippedStores, datadir.FormatStoreName(g.ID, g.StoreID))
	}
	var err error
	s.Loop.Go(func() {
		for _, held := range unsynced {
			writer.addBatch(held.Data, false)
		}
		err = errors.Join(s.exportDirectories(request.Group, current, skippedStores, writer), writer.flush())
	}, func() {
		if err != nil || g == nil {
			finish(err)
		} else {
			s.exportCurrentStore(g, &storeExport{writer: writer}, finish)
		}
	})
}

func (s *Service) newExportWriter(id ids.Group, kept TermRuns) *exportWriter {
	return &exportWriter{files: s.FS, directory: path.Join(s.getDisplacedDirectory(), datadir.FormatExportName(id)), kept: kept}
}

func (s *Service) noteExport(writer *exportWriter) {
	if writer.fileCount > 0 {
		s.Logger.Warn("exported records that a recovery omits", "directory", writer.directory)
		s.addDisplacedPath(writer.directory)
	}
}

func (s *Service) exportCurrentStore(g *group.Group, export *storeExport, done func(error)) {
	if g.IsClosed || s.IsStopped() || !s.Stores.HasOpenStore(g) {
		done(nodeerr.ErrUnavailable)
		return
	}
	isDone := false
	s.Stores.RunStoreJob(g, iosched.BackfillRead, fillChunkBytes, func(store *segment.Store) (usage vfs.Usage, err error) {
		isDone, usage, err = export.exportNext(store)
		return usage, err
	}, func(err error) {
		if err != nil || isDone || export.writer.err != nil { // a failed write is no error of the store
			done(errors.Join(err, export.writer.err))
		} else {
			s.exportCurrentStore(g, export, done)
		}
	})
}

// exportDirectories skips the unreadable pages of a working disk. It blocks.
func (s *Service) exportDirectories(id ids.Group, current datadir.Identity, skippedStores []string, writer *exportWriter) error {
	directories, err := s.Directory.ListQuarantined(current)
	errs := []error{err}
	for _, directory := range append(directories, s.Directory.GetIncarnationDirectory(current.Incarnation)) {
		errs = append(errs, visitWALBatches(s.FS, directory, id, func(data batch.Batch) { writer.addBatch(data, false) }))
		names, err := s.Directory.ListStores(directory)
		errs = append(errs, err)
		for _, name := range names {
			if owner, _, isStore := datadir.ParseStoreName(name); !isStore || owner != id || slices.Contains(skippedStores, name) {
				continue
			}
			store, _, err := segment.Open(s.FS, path.Join(directory, datadir.StoresName, name), s.Limits.Segments)
			if errs = append(errs, err); err != nil {
				continue
			}
			if err := s.exportQuarantinedStore(store, writer); err != nil {
				return err
			}
		}
	}
	return s.ignoreSectorErrors(errors.Join(slices.DeleteFunc(errs, datadir.IsMissingOrDamaged)...), current)
}

// exportQuarantinedStore closes store. After a read error, the next attempt skips what is still unreadable. It blocks.
func (s *Service) exportQuarantinedStore(store *segment.Store, writer *exportWriter) (err error) {
	defer func() { _ = store.Close() }() // nothing was written
	store.SuspendIfUnreadable(s.unreadableRanges.getRanges(store.GetDirectory()))
	export := storeExport{writer: writer}
	for isDone := false; !isDone && err == nil && writer.err == nil; {
		isDone, _, err = export.exportNext(store)
	}
	if vfs.IsMediaError(err) {
		s.recordUnreadableRanges(store, export.remaining[0].Start)
		err = fmt.Errorf("%w; repeat the command", err)
	}
	return err
}

// storeExport copies the omitted batches of one store.
type storeExport struct {
	writer    *exportWriter
	isListed  bool
	remaining []segment.Range
}

// exportNext performs one read. It blocks.
func (e *storeExport) exportNext(store *segment.Store) (isDone bool, usage vfs.Usage, err error) {
	if !e.isListed {
		for _, run := range listStoredRuns(store) {
			e.remaining = append(e.remaining, e.writer.kept.listMissingRanges(run)...)
		}
		e.isListed = true
	}
	if len(e.remaining) == 0 {
		return true, usage, nil
	}
	next := &e.remaining[0]
	held := next.Subtract(next.Subtract(store.GetCoverage().Written))
	if len(held) == 0 {
		e.remaining = e.remaining[1:]
		return false, usage, nil
	}
	damageCount := store.GetCoverage().DamageCount
	batches, nextOffset, usage, err := store.ReadBatches(held[0], fillChunkBytes)
	if err != nil {
		if store.GetCoverage().DamageCount > damageCount { // the store has dropped the damaged range
			err = nil
		}
		return false, usage, err
	}
	for data := range batch.Split(batches) {
		e.writer.addBatch(data, true)
	}
	next.Start = nextOffset
	_ = e.writer.flush() // the writer keeps its error
	return false, usage, nil
}
