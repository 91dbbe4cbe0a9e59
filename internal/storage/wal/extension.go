package wal

import (
	"bytes"
	"errors"
	"slices"

	"pacelog/internal/storage/vfs"
)

// retainAheadCount files share the syncs of one change to the manifest.
const retainAheadCount = 4

// errExtensionPending is the result of an Append for which CanAppend is false.
var errExtensionPending = errors.New("the WAL has no room until its extension has finished")

// Extension adds files to a log while appends continue. The old and the new manifest assign the same files to all
// positions below writableEnd, so either one recovers those appends. A log has at most one at a time.
type Extension struct {
	ring        ring  // has the new mapping, and only the added files
	generation  int64 // to which the old mapping is rotated
	writableEnd int64
	added       []int
	isRetaining bool
	isStored    bool // the stored manifest has, or may have, the new mapping
}

// PlanGrowth returns an extension if the ring has less than byteCount of free space, and otherwise nil.
func (l *Log) PlanGrowth(byteCount int64) *Extension {
	if l.GetFreeBytes() >= byteCount {
		return nil
	}
	return l.planExtension((byteCount-l.GetFreeBytes())/l.ring.fileBytes+1, false)
}

// PlanRetention returns an extension that takes out of the ring, for good, every file with an unreleased record or with a
// part of the next byteCount bytes of payload. It returns nil if they are retained already. New files replace them, so the
// log needs no free space to continue once the calls end.
func (l *Log) PlanRetention(byteCount int) *Extension {
	r := &l.ring
	endGeneration := (l.getEndAfter(byteCount)-1)/r.fileBytes + 1
	if endGeneration <= r.firstGeneration {
		return nil
	}
	endGeneration += max(retainAheadCount-1, int64(byteCount)/r.fileBytes)
	return l.planExtension(endGeneration-max(r.firstGeneration, l.last.releasePosition/r.fileBytes), true)
}

func (l *Log) planExtension(fileCount int64, isRetaining bool) *Extension {
	if l.extension != nil || l.ring.isManifestStale {
		return nil
	}
	e := &Extension{
		ring: l.ring, generation: l.last.releasePosition / l.ring.fileBytes, writableEnd: l.ring.getWritableEnd(l.last.releasePosition),
		added: make([]int, fileCount), isRetaining: isRetaining,
	}
	for index := range e.added {
		e.added[index] = l.ring.getNextFileNumber() + index
	}
	e.ring.files, l.extension = map[int]vfs.File{}, e
	e.extendMapping(&e.ring.mapping)
	return e
}

func (e *Extension) extendMapping(m *mapping) {
	m.rotateTo(e.generation)
	m.order = slices.Concat(m.order, e.added)
	if count := len(e.added); e.isRetaining {
		m.retained, m.order, m.firstGeneration = slices.Concat(m.retained, m.order[:count]), m.order[count:], m.firstGeneration+int64(count)
	}
}

// CreateFiles makes the new files and the manifest durable. It may run at the same time as the log's methods, and
// FinishExtension follows it even after an error.
func (e *Extension) CreateFiles() (usage vfs.Usage, err error) {
	r := &e.ring
	if err = r.createFiles(e.added, &usage); err == nil {
		err = r.writeManifest(&usage)
		e.isStored = err == nil || r.mayManifestBeCurrent()
	}
	if !e.isStored {
		err = errors.Join(err, r.removeFiles(e.added))
	}
	return usage, err
}

// mayManifestBeCurrent reports whether a failed writeManifest may have replaced the file.
func (r *ring) mayManifestBeCurrent() bool {
	content, err := vfs.ReadSmallFile(r.fs, r.getManifestPath())
	return err != nil || bytes.Equal(content, r.encodeManifest())
}

// FinishExtension starts to use the files of the planned extension, if it has created them.
func (l *Log) FinishExtension() {
	e := l.extension
	if l.extension = nil; !e.isStored {
		return
	}
	e.extendMapping(&l.ring.mapping)
	l.ring.isManifestStale = e.ring.isManifestStale
	for _, fileNumber := range e.added {
		l.ring.files[fileNumber] = e.ring.files[fileNumber]
	}
	l.detachReleasedFiles()
}

// CanAppend reports whether a payload of payloadBytes can be appended before FinishExtension.
func (l *Log) CanAppend(payloadBytes int) bool {
	return l.extension == nil || l.getEndAfter(payloadBytes) <= l.extension.writableEnd
}

func (l *Log) getEndAfter(payloadBytes int) int64 {
	return l.end + recordHeader{payloadBytes: payloadBytes}.getStoredBytes()
}
