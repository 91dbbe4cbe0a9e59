package node

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/vfs"
)

// The marker is an empty file whose name holds its own file ID and a durable WAL sequence. A file-level copy
// gives it another ID. A copy that is written over the directory leaves it ahead of the WAL, or deletes it.
// journal/copies.md explains why change times are not used.
const (
	markerNameFormat = "marker-%x-%x-%d"
	newMarkerName    = "marker.tmp"
	markerInterval   = 100 * time.Millisecond
)

// markerName is the content of the marker's name. The file ID is zero while the directory counts as a copy.
type markerName struct {
	fileID   vfs.FileID
	sequence uint64
}

func (m markerName) formatName() string {
	return fmt.Sprintf(markerNameFormat, m.fileID.Inode, m.fileID.BirthTime, m.sequence)
}

type markerState struct {
	name   markerName
	fileID vfs.FileID
	// isCopy lasts, also across restarts, until every replica has been confirmed by all of its voters, and has
	// reached its vote floor. The name changes once the WAL has that state, at confirmedSequence.
	isCopy            bool
	confirmedSequence uint64
	wasCopy           bool // at the start of this boot
	isRenaming        bool
	isSynced          bool // in this boot
}

// mayRestartAsCopy reports that the node could need all voters again, and so cannot outlast the loss of another disk.
func (m *markerState) mayRestartAsCopy() bool {
	return m.wasCopy && (m.name.fileID != m.fileID || !m.isSynced)
}

// listMarkers returns the markers in directory in ascending order of sequence.
func (n *Node) listMarkers(directory string) ([]markerName, error) {
	names, err := n.fs.List(directory)
	var markers []markerName
	for _, name := range names {
		var parsed markerName
		if _, err := fmt.Sscanf(name, markerNameFormat, &parsed.fileID.Inode, &parsed.fileID.BirthTime, &parsed.sequence); err == nil && parsed.formatName() == name {
			markers = append(markers, parsed)
		}
	}
	slices.SortStableFunc(markers, func(a, b markerName) int { return cmp.Compare(a.sequence, b.sequence) })
	return markers, err
}

// createMarker durably adds a marker with sequence 0.
func (n *Node) createMarker(directory string, isCopy bool) (markerName, error) {
	var created markerName
	temporaryPath := path.Join(directory, newMarkerName)
	file, err := n.fs.Open(temporaryPath, vfs.Create)
	if err == nil {
		err = file.Close()
	}
	if err == nil && !isCopy {
		created.fileID, err = n.fs.GetFileID(temporaryPath)
	}
	if err == nil {
		err = n.fs.Rename(temporaryPath, path.Join(directory, created.formatName()))
	}
	return created, errors.Join(err, n.fs.SyncDirectory(directory))
}

// openMarker decides whether the directory is a copy. It returns vfs.ErrDamaged if the marker proves that the
// WAL, which ends at lastSequence, has lost writes.
func (n *Node) openMarker(directory string, lastSequence uint64, boots []boot) error {
	markers, err := n.listMarkers(directory)
	if err != nil {
		return err
	}
	if len(markers) == 0 {
		// Format 1 has no marker. Its directory is a copy if it was created after the last boot that it records.
		directoryID, err := n.fs.GetFileID(directory)
		if err != nil {
			return err
		}
		isNewerThanBoot := len(boots) > 0 && int64(directoryID.BirthTime/uint64(time.Second)) > boots[len(boots)-1].time
		created, err := n.createMarker(directory, n.identity.Format >= firstMarkerFormat || isNewerThanBoot)
		if err != nil {
			return err
		}
		markers = append(markers, created)
	}
	newest := markers[len(markers)-1]
	if newest.sequence > lastSequence {
		return fmt.Errorf("%w: the WAL ends at sequence %d, but had reached %d; older files were written over it", vfs.ErrDamaged, lastSequence, newest.sequence)
	}
	fileID, err := n.fs.GetFileID(path.Join(directory, newest.formatName()))
	if err != nil {
		return err
	}
	n.marker = markerState{name: newest, fileID: fileID, isCopy: fileID != newest.fileID || len(markers) > 1}
	if n.marker.wasCopy = n.marker.isCopy; n.marker.isCopy {
		n.logger.Warn("the data directory is a copy, so each replica waits until all of its voters have confirmed it", "directory", directory)
	}
	if len(markers) == 1 {
		return nil
	}
	// Copies of different ages were written over each other. The remaining marker must keep that evidence.
	n.marker.name.fileID = vfs.FileID{}
	if err := errors.Join(n.fs.Rename(path.Join(directory, newest.formatName()), path.Join(directory, n.marker.name.formatName())), n.fs.SyncDirectory(directory)); err != nil {
		return err
	}
	for _, older := range markers[:len(markers)-1] {
		if older != n.marker.name {
			err = errors.Join(err, n.fs.Remove(path.Join(directory, older.formatName())))
		}
	}
	return err
}

// tickMarker renames the marker after the WAL has advanced. Most renames are not synced, because a lost one
// leaves a lower sequence, which is still true.
func (n *Node) tickMarker() {
	m := &n.marker
	if m.isRenaming || n.networkStartTime == 0 || !n.isDue(markerInterval, 0) {
		return
	}
	// Only the whole catalog shows which replicas the original may have founded since the copy.
	if m.isCopy && n.isCatalogFresh() && len(n.groups[ids.MetadataGroup].GetUncommittedEntries()) == 0 &&
		!slices.ContainsFunc(n.groupList, (*group).isUnconfirmedCopy) {
		n.logger.Info("all voters have confirmed the copied data directory")
		m.isCopy, m.confirmedSequence, n.wal.isNeeded = false, n.wal.openSequence, true
	}
	next := markerName{sequence: n.wal.syncedSequence}
	if !m.isCopy && next.sequence >= m.confirmedSequence {
		next.fileID = m.fileID
	}
	if next == m.name {
		return
	}
	m.isRenaming = true
	directory, previous, needsSync := n.getIncarnationDirectory(n.identity.Incarnation), m.name, !m.isSynced || next.fileID != m.name.fileID
	var renameErr, syncErr error
	n.loop.Go(func() {
		if renameErr = n.fs.Rename(path.Join(directory, previous.formatName()), path.Join(directory, next.formatName())); renameErr == nil && needsSync {
			syncErr = n.fs.SyncDirectory(directory)
		}
	}, func() {
		// After an error the next tick tries again. The WAL reports a failed disk.
		if m.isRenaming = false; renameErr == nil {
			m.name, m.isSynced = next, syncErr == nil
		}
	})
}
