package recovery

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path"

	"pacelog/internal/batch"
	"pacelog/internal/ids"
	"pacelog/internal/node/walwriter"
	"pacelog/internal/replica"
	"pacelog/internal/storage/vfs"
)

// An export is a directory of small files. Each holds ascending batches of one term, and its name sorts by term and offset.
// Files may repeat batches.
const exportFileSuffix = ".batches"

// exportWriter saves the batches that kept lacks. Its methods block. It ignores all input after its first error.
type exportWriter struct {
	files     vfs.FS
	directory string
	kept      TermRuns

	pending    []byte
	pendingRun TermRun
	fileCount  int
	err        error
}

// addBatch starts a new file unless data continues the pending one. With allowsHole, a later offset counts as continuing it.
func (w *exportWriter) addBatch(data batch.Batch, allowsHole bool) {
	if w.err != nil || data.GetRecordCount() == 0 || w.kept.HasBatch(data) {
		return
	}
	run := getBatchRun(data)
	isNext := run.Start == w.pendingRun.End || allowsHole && run.Start > w.pendingRun.End
	if len(w.pending) == 0 || !isNext || run.MinTerm != w.pendingRun.MinTerm || len(w.pending) >= fillChunkBytes {
		_ = w.flush() // w.err keeps it
		w.pendingRun = run
	}
	w.pending, w.pendingRun.End = append(w.pending, data...), run.End
}

// flush makes the added batches durable, and returns the writer's first error.
func (w *exportWriter) flush() error {
	if w.err == nil && len(w.pending) > 0 && w.fileCount == 0 {
		w.err = makeDisplacedDirectory(w.files, w.directory)
	}
	if w.err == nil && len(w.pending) > 0 {
		name := fmt.Sprintf("%010d-%019d-%08x%s", w.pendingRun.MinTerm, w.pendingRun.Start, crc32.ChecksumIEEE(w.pending), exportFileSuffix)
		w.err = vfs.WriteSmallFile(w.files, path.Join(w.directory, name), w.pending)
		w.fileCount++
	}
	w.pending = w.pending[:0]
	return w.err
}

// makeDisplacedDirectory durably creates directory and its parent. It blocks.
func makeDisplacedDirectory(files vfs.FS, directory string) error {
	for _, created := range []string{path.Dir(directory), directory} {
		if err := errors.Join(files.MakeDirectory(created), files.SyncDirectory(path.Dir(created))); err != nil {
			return err
		}
	}
	return nil
}

// visitWALBatches calls visit for every batch of group id in the intact WAL writes of an incarnation's directory. It blocks.
func visitWALBatches(files vfs.FS, directory string, id ids.Group, visit func(batch.Batch)) error {
	var scanner replica.BatchScanner
	return visitIntactRecords(files, directory, id, func() {}, func(record walwriter.Record) (err error) {
		var batches []batch.Batch
		switch record.Kind {
		case walwriter.RecordRaft:
			batches, err = scanner.ListRecordBatches(record.Body)
		case walwriter.RecordBase, walwriter.RecordSyncBase:
			record.Body.GetUint() // the store's ID
			batches, err = scanner.ListBaseBatches(record.Body)
		}
		for _, data := range batches {
			visit(data)
		}
		return err
	})
}
