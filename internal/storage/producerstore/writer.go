package producerstore

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// runWriter builds a run under a temporary name, over any number of jobs. It keeps no file open between them.
type runWriter struct {
	run
	openPayload  wire.Writer
	fullPayloads [][]byte // not yet written
}

func (s *Store) newWriter(evictions segment.Range, maxRecordCount int64) *runWriter {
	h := header{runID: runID{evictions, s.host.NewNonce()}, blockCount: 1, oldestTime: math.MaxInt64, dropped: s.dropped}
	return &runWriter{run: run{header: h, filter: s.budget.allocateFilter(maxRecordCount)}}
}

// addRecord takes records in the order of compareKeys.
func (w *runWriter) addRecord(record *Record) {
	if w.dropped.isDropped(record) {
		return
	}
	start := len(w.openPayload.Buffer)
	record.encode(&w.openPayload)
	if payload := w.openPayload.Buffer; len(payload) > maxPayloadBytes {
		if len(payload)-start > maxPayloadBytes {
			panic(fmt.Sprintf("the record of producer %v has %d bytes, limit %d", record.Key, len(payload)-start, maxPayloadBytes))
		}
		w.fullPayloads = append(w.fullPayloads, slices.Clone(payload[:start]))
		w.openPayload.Buffer = slices.Delete(payload, 0, start)
	}
	w.recordCount++
	w.oldestTime = min(w.oldestTime, record.Time)
	w.filter.addHash(record.hash)
}

// writeBlocks writes the full blocks. With isLast it writes everything, and makes the run durable under its name.
func (w *runWriter) writeBlocks(d *directory, isLast bool) error {
	if isLast && len(w.openPayload.Buffer) > 0 {
		w.fullPayloads = append(w.fullPayloads, w.openPayload.Buffer)
	}
	return d.extendFile(w.runID, func(file vfs.File) (bool, error) { return isLast, w.writeToFile(d, file, isLast) })
}

// extendFile calls write with the temporary file of id. Once that is whole, it makes the run durable under its name.
func (d *directory) extendFile(id runID, write func(vfs.File) (isWhole bool, err error)) error {
	if err := d.fs.MakeDirectory(d.path); err != nil {
		return err
	}
	finalPath := d.getPath(id)
	file, err := d.fs.Open(finalPath+temporarySuffix, vfs.Create)
	if err != nil {
		return err
	}
	isWhole, err := write(file)
	if err == nil && isWhole {
		d.usage.SyncCount++
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil || !isWhole {
		return err
	}
	if err := d.fs.Rename(finalPath+temporarySuffix, finalPath); err != nil {
		return err
	}
	return d.syncNames()
}

func (w *runWriter) writeToFile(d *directory, file vfs.File, isLast bool) error {
	err := w.writePayloads(d, file, w.blockCount, w.fullPayloads...)
	w.blockCount, w.fullPayloads = w.blockCount+int64(len(w.fullPayloads)), nil
	if err != nil || !isLast {
		return err
	}
	var encoded wire.Writer
	w.encode(&encoded)
	return w.writePayloads(d, file, 0, encoded.Buffer)
}

func (w *runWriter) writePayloads(d *directory, file vfs.File, firstIndex int64, payloads ...[]byte) error {
	if len(payloads) == 0 {
		return nil
	}
	blocks := vfs.NewBuffer(len(payloads) * blockBytes)
	for i, payload := range payloads {
		w.encodeBlock(blocks[i*blockBytes:], payload, firstIndex+int64(i))
	}
	d.usage.WrittenBytes += int64(len(blocks))
	_, err := file.WriteAt(blocks, firstIndex*blockBytes)
	return err
}

// syncNames syncs the parent too: the replica may not have synced a segment yet.
func (d *directory) syncNames() error {
	d.usage.SyncCount += 2
	return errors.Join(d.fs.SyncDirectory(d.path), d.fs.SyncDirectory(path.Dir(d.path)))
}
