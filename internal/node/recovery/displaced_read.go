package recovery

import (
	"cmp"
	"errors"
	"fmt"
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

// VisitBatches calls visit once for each distinct batch. Those of one term are in offset order.
func (d *Displaced) VisitBatches(visit func(batch.Batch) error) error {
	type batchKey struct {
		run      TermRun
		checksum uint32
	}
	isVisited := map[batchKey]bool{}
	visitNew := func(batches []byte) error {
		for data := range batch.Split(batches) {
			if key := (batchKey{getBatchRun(data), data.GetChecksum()}); !isVisited[key] {
				isVisited[key] = true
				if err := visit(data); err != nil {
					return err
				}
			}
		}
		return nil
	}
	switch {
	case d.IsExport:
		return d.readExport(visitNew)
	case slices.Contains(d.names, datadir.StoresName):
		return d.readIncarnation(visitNew)
	}
	// Where both stores hold an offset, the replica's own may refer to a WAL file that is gone.
	return d.readStores([]string{datadir.DisplacedRecentName, datadir.DisplacedSegmentsName}, segment.Options{}, visitNew)
}

// readExport reports the damaged files after it has read the others.
func (d *Displaced) readExport(visit func([]byte) error) (readErr error) {
	for _, name := range d.names {
		if !strings.HasSuffix(name, exportFileSuffix) {
			continue
		}
		if batches, err := vfs.ReadSmallFile(d.files, path.Join(d.directory, name)); err != nil {
			readErr = errors.Join(readErr, fmt.Errorf("read %s: %w", name, err))
		} else if err := visit(batches); err != nil {
			return err
		}
	}
	return readErr
}

// readIncarnation inserts the batches of the WAL among those of the stores.
func (d *Displaced) readIncarnation(visit func([]byte) error) error {
	var logged []batch.Batch
	walErr := visitWALBatches(d.files, d.directory, d.Group, func(data batch.Batch) { logged = append(logged, data) })
	compareBatches := func(a, b batch.Batch) int {
		return cmp.Or(cmp.Compare(a.GetLeaderEpoch(), b.GetLeaderEpoch()), cmp.Compare(a.GetBaseOffset(), b.GetBaseOffset()))
	}
	slices.SortStableFunc(logged, compareBatches)
	visitLogged := func(next batch.Batch) (err error) {
		for ; err == nil && len(logged) > 0 && (next == nil || compareBatches(logged[0], next) < 0); logged = logged[1:] {
			err = visit(logged[0])
		}
		return err
	}
	names, err := d.files.List(path.Join(d.directory, datadir.StoresName))
	options := segment.Options{GetWALDirectory: func(logID int64) string {
		return path.Join(path.Dir(d.directory), datadir.FormatIncarnationName(ids.Incarnation(logID)), datadir.WALDirectoryName)
	}}
	for _, name := range names {
		if id, _, isStore := datadir.ParseStoreName(name); err == nil && isStore && id == d.Group {
			err = d.readStores([]string{path.Join(datadir.StoresName, name)}, options, func(batches []byte) error {
				for data := range batch.Split(batches) {
					if err := visitLogged(data); err != nil {
						return err
					}
					if err := visit(data); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	if err == nil {
		err = visitLogged(nil)
	}
	return errors.Join(err, walErr)
}

// readStores reads each offset from the first of one or two stores that holds it.
func (d *Displaced) readStores(names []string, options segment.Options, visit func([]byte) error) error {
	type storedRange struct {
		segment.Range
		store *segment.Store
	}
	var parts []storedRange
	var covered []segment.Range
	for _, name := range names {
		store, _, err := segment.Open(d.files, path.Join(d.directory, name), options)
		if err != nil {
			return err
		}
		defer func() { _ = store.Close() }() // nothing was written
		for _, held := range segment.SubtractRanges(store.GetCoverage().Written, covered) {
			parts = append(parts, storedRange{held, store})
		}
		covered = store.GetCoverage().Written
	}
	slices.SortFunc(parts, func(a, b storedRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, part := range parts {
		for part.Start < part.End {
			batches, nextOffset, _, err := part.store.ReadBatches(part.Range, fillChunkBytes)
			if err != nil {
				return fmt.Errorf("read offset %d: %w", part.Start, err)
			}
			if err := visit(batches); err != nil {
				return err
			}
			part.Start = nextOffset
		}
	}
	return nil
}
