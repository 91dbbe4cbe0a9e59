package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// Displaced reads the records of one group that a recovery has set aside: an export, a displaced replica, or an incarnation's
// directory that no node uses. Its methods block.
type Displaced struct {
	Group ids.Group
	// IsExport means that the log lacked all the records when they were saved. The other kinds hold whole replicas.
	IsExport bool

	files     vfs.FS
	directory string
	names     []string
}

// OpenDisplaced takes the group from the name of directory, unless id is set. An incarnation's directory requires id.
func OpenDisplaced(files vfs.FS, directory string, id ids.Group) (*Displaced, error) {
	names, err := files.List(directory)
	if err != nil {
		return nil, err
	}
	d := &Displaced{Group: id, files: files, directory: path.Clean(directory), names: names}
	d.IsExport = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, exportFileSuffix) })
	namedID, _, isNamed := datadir.ParseStoreName(path.Base(d.directory))
	switch isReplica := slices.Contains(names, datadir.DisplacedSegmentsName) && slices.Contains(names, datadir.DisplacedRecentName); {
	case !d.IsExport && !isReplica && !slices.Contains(names, datadir.StoresName):
		return nil, fmt.Errorf("%s holds no displaced records; expected a subdirectory of %s, or a data-* directory", directory, datadir.DisplacedName)
	case id != 0 && isNamed && id != namedID:
		return nil, fmt.Errorf("%s holds the group with ID %d, not %d", directory, namedID, id)
	case id == 0 && !isNamed:
		return nil, fmt.Errorf("the name of %s does not start with a group ID; set --group-id", directory)
	}
	d.Group = cmp.Or(id, namedID)
	return d, nil
}

// VisitBatches calls visit once for each distinct batch, in the order of term and offset. It reports unreadable data after it
// has visited the rest.
func (d *Displaced) VisitBatches(visit func(batch.Batch) error) error {
	merger := &batchMerger{visit: visit, isVisited: map[batchKey]bool{}}
	var readErr error
	switch {
	case d.IsExport:
		readErr = d.readExport(merger)
	case slices.Contains(d.names, datadir.StoresName):
		readErr = d.readIncarnation(merger)
	default: // Where both stores hold an offset, the replica's own may refer to a WAL file that is gone.
		readErr = d.readStores([]string{datadir.DisplacedRecentName, datadir.DisplacedSegmentsName}, segment.Options{}, merger)
	}
	if merger.addBatches(nil); merger.err == nil && readErr != nil {
		return fmt.Errorf("skipped unreadable data: %w", readErr)
	}
	return merger.err
}

type batchKey struct {
	run      TermRun
	checksum uint32
}

// batchMerger sorts and deduplicates overlapping lists of batches. It visits nothing after the first error of visit.
type batchMerger struct {
	visit     func(batch.Batch) error
	pending   []batch.Batch
	isVisited map[batchKey]bool
	err       error
}

// addBatches queues the sorted batches, and visits the queued ones that precede them, or all if batches is empty.
func (m *batchMerger) addBatches(batches []batch.Batch) {
	compareBatches := func(a, b batch.Batch) int {
		return cmp.Or(cmp.Compare(a.GetLeaderEpoch(), b.GetLeaderEpoch()), cmp.Compare(a.GetBaseOffset(), b.GetBaseOffset()))
	}
	m.pending = append(m.pending, batches...)
	slices.SortStableFunc(m.pending, compareBatches)
	for ; m.err == nil && len(m.pending) > 0 && (len(batches) == 0 || compareBatches(m.pending[0], batches[0]) < 0); m.pending = m.pending[1:] {
		if key := (batchKey{getBatchRun(m.pending[0]), m.pending[0].GetChecksum()}); !m.isVisited[key] {
			m.isVisited[key], m.err = true, m.visit(m.pending[0])
		}
	}
}

func (d *Displaced) readExport(merger *batchMerger) (readErr error) {
	for _, name := range d.names {
		if !strings.HasSuffix(name, exportFileSuffix) || merger.err != nil {
			continue
		}
		if batches, err := vfs.ReadSmallFile(d.files, path.Join(d.directory, name)); err != nil {
			readErr = errors.Join(readErr, fmt.Errorf("read %s: %w", name, err))
		} else {
			merger.addBatches(slices.Collect(batch.Split(batches)))
		}
	}
	return readErr
}

func (d *Displaced) readIncarnation(merger *batchMerger) error {
	walErr := visitWALBatches(d.files, d.directory, d.Group, func(data batch.Batch) { merger.pending = append(merger.pending, data) })
	names, err := d.files.List(path.Join(d.directory, datadir.StoresName))
	options := segment.Options{GetWALDirectory: func(logID int64) string {
		return path.Join(path.Dir(d.directory), datadir.FormatIncarnationName(ids.Incarnation(logID)), datadir.WALDirectoryName)
	}}
	for _, name := range names {
		if id, _, isStore := datadir.ParseStoreName(name); isStore && id == d.Group {
			err = errors.Join(err, d.readStores([]string{path.Join(datadir.StoresName, name)}, options, merger))
		}
	}
	return errors.Join(err, walErr)
}

// readStores reads each offset from the first of the named stores that holds it. It continues after errors, and returns the first.
func (d *Displaced) readStores(names []string, options segment.Options, merger *batchMerger) (readErr error) {
	var stores []*segment.Store
	for _, name := range names {
		store, _, err := segment.Open(d.files, path.Join(d.directory, name), options)
		if readErr = cmp.Or(readErr, err); err == nil {
			defer func() { _ = store.Close() }() // nothing was written
			stores = append(stores, store)
		}
	}
	for offset, maxBytes := int64(0), fillChunkBytes; merger.err == nil; {
		var source *segment.Store
		part := segment.Range{Start: math.MaxInt64}
		for _, store := range stores {
			before := segment.Range{Start: offset, End: part.Start}
			if held := before.Subtract(before.Subtract(store.GetCoverage().Written)); len(held) > 0 {
				source, part = store, held[0]
			}
		}
		if source == nil {
			break
		}
		damageCount := source.GetCoverage().DamageCount
		batches, nextOffset, _, err := source.ReadBatches(part, maxBytes)
		if err != nil && readErr == nil {
			readErr = fmt.Errorf("read from offset %d: %w", part.Start, err)
		}
		switch {
		case err == nil:
			if offset, maxBytes = nextOffset, fillChunkBytes; len(batches) > 0 {
				merger.addBatches(slices.Collect(batch.Split(batches)))
			}
		case source.GetCoverage().DamageCount > damageCount: // the store has dropped the damaged range
		case maxBytes > 1: // the error may be that of a later offset
			maxBytes = 1
		default:
			unreadable, _ := source.FindPart(part)
			offset = max(unreadable.End, part.Start+1)
		}
	}
	return readErr
}
