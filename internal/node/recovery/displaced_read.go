package recovery

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
)

// ReadDisplaced calls visit with the concatenated batches of the displaced replica in directory, in offset order. It blocks.
func ReadDisplaced(files vfs.FS, directory string, visit func(batches []byte) error) error {
	type storedRange struct {
		segment.Range
		store *segment.Store
	}
	names, err := files.List(directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, datadir.DisplacedSegmentsName) || !slices.Contains(names, datadir.DisplacedRecentName) {
		return fmt.Errorf("%s is not a displaced replica: it needs the subdirectories %s and %s",
			directory, datadir.DisplacedSegmentsName, datadir.DisplacedRecentName)
	}
	var parts []storedRange
	var covered []segment.Range
	// Where both stores hold an offset, the replica's own may refer to a WAL file that is gone.
	for _, name := range []string{datadir.DisplacedRecentName, datadir.DisplacedSegmentsName} {
		store, _, err := segment.Open(files, path.Join(directory, name), segment.Options{})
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
