package deferral

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// queueUnusedFiles directly follows a survey. No new reference names a released file, so an unused one stays unused.
func (m *Manager) queueUnusedFiles() {
	if added := m.WAL.TakeReleasedFiles(); len(added) > 0 {
		m.releasedFiles = append(m.releasedFiles, added...)
		slices.Sort(m.releasedFiles)
	}
	if !m.survey.isComplete {
		return
	}
	used := m.survey.files
	slices.SortFunc(used, func(a, b segment.Range) int { return cmp.Compare(a.Start, b.Start) })
	m.releasedFiles = slices.DeleteFunc(m.releasedFiles, func(number int) bool {
		for len(used) > 0 && used[0].End <= int64(number) {
			used = used[1:]
		}
		isUnused := len(used) == 0 || int64(number) < used[0].Start
		if isUnused {
			m.unusedFiles = append(m.unusedFiles, number)
		}
		return isUnused
	})
}

// deleteNextFile does not sync the directory: a file that reappears after a power loss is found to be unused again.
func (m *Manager) deleteNextFile() {
	if m.isDeleting || len(m.unusedFiles) == 0 || m.IsStopped() {
		return
	}
	m.isDeleting = true
	path := wal.GetFilePath(m.Directory.GetWALDirectory(m.getLogID()), m.unusedFiles[0])
	var err error
	m.Scheduler.SubmitJob(iosched.Job{Class: iosched.Deletion, Run: func() vfs.Usage {
		err = m.FS.Remove(path)
		return vfs.Usage{}
	}, Done: func() {
		delay := m.Stores.GetDeletionPause(m.getFileBytes())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.Logger.Warn("could not delete; will retry", "path", path, "error", err)
			m.unusedFiles, delay = append(m.unusedFiles, m.unusedFiles[0]), retryDelay
		}
		m.unusedFiles = m.unusedFiles[1:]
		m.Loop.After(delay, func() {
			m.isDeleting = false
			m.deleteNextFile()
		})
	}})
}
