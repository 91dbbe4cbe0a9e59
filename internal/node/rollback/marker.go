package rollback

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
)

// firstMarkerFormat is the format from which a missing marker means that the directory is a copy.
const firstMarkerFormat = 2

// The marker is an empty file whose name holds its own file ID and a durable WAL sequence. A file-level copy
// gives it another ID. A copy that is written over the directory leaves it ahead of the WAL, or deletes it.
// journal/copies.md explains why change times are not used.
const (
	markerNameFormat = "marker-%x-%x-%d"
	newMarkerName    = "marker.tmp"
	MarkerInterval   = 100 * time.Millisecond
	// resetSequence is ahead of every WAL.
	resetSequence = math.MaxUint64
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

// MayRestartAsCopy reports that the node could need all voters again, and so cannot outlast the loss of another disk.
func (d *Detector) MayRestartAsCopy() bool {
	m := &d.marker
	return m.wasCopy && (m.name.fileID != m.fileID || !m.isSynced)
}

// listMarkers returns the markers in directory in ascending order of sequence.
func (d *Detector) listMarkers(directory string) ([]markerName, error) {
	names, err := d.FS.List(directory)
	var markers []markerName
	for _, name := range names {
		var parsed markerName
		if _, err := fmt.Sscanf(name, markerNameFormat, &parsed.fileID.Inode, &parsed.fileID.BirthTime,
			&parsed.sequence); err == nil && parsed.formatName() == name {
			markers = append(markers, parsed)
		}
	}
	slices.SortStableFunc(markers, func(a, b markerName) int { return cmp.Compare(a.sequence, b.sequence) })
	return markers, err
}

// createMarker durably adds a marker with sequence 0.
func (d *Detector) createMarker(directory string, isCopy bool) (markerName, error) {
	var created markerName
	temporaryPath := path.Join(directory, newMarkerName)
	file, err := d.FS.Open(temporaryPath, vfs.Create)
	if err == nil {
		err = file.Close()
	}
	if err == nil && !isCopy {
		created.fileID, err = d.FS.GetFileID(temporaryPath)
	}
	if err == nil {
		err = d.FS.Rename(temporaryPath, path.Join(directory, created.formatName()))
	}
	return created, errors.Join(err, d.FS.SyncDirectory(directory))
}

// openMarker decides whether the directory is a copy. It returns vfs.ErrDamaged if the marker proves that the
// WAL, which ends at lastSequence, has lost writes.
func (d *Detector) openMarker(directory string, lastSequence uint64, boots []datadir.Boot) error {
	if err := d.Directory.OpenPositions(lastSequence); err != nil {
		return err
	}
	markers, err := d.listMarkers(directory)
	if err != nil {
		return err
	}
	if len(markers) == 0 {
		// Format 1 has no marker. Its directory is a copy if it was created after the last boot that it records.
		directoryID, err := d.FS.GetFileID(directory)
		if err != nil {
			return err
		}
		isNewerThanBoot := len(boots) > 0 && int64(directoryID.BirthTime/uint64(time.Second)) > boots[len(boots)-1].Time
		created, err := d.createMarker(directory, d.Directory.GetIdentity().Format >= firstMarkerFormat ||
			isNewerThanBoot)
		if err != nil {
			return err
		}
		markers = append(markers, created)
	}
	newest := markers[len(markers)-1]
	if newest.sequence == resetSequence {
		return fmt.Errorf("%w: an earlier process found that this disk had lost confirmed writes", vfs.ErrDamaged)
	}
	if newest.sequence > lastSequence {
		return fmt.Errorf("%w: the WAL ends at sequence %d, but had reached %d; older files were written over it",
			vfs.ErrDamaged, lastSequence, newest.sequence)
	}
	fileID, err := d.FS.GetFileID(path.Join(directory, newest.formatName()))
	if err != nil {
		return err
	}
	d.marker = markerState{name: newest, fileID: fileID, isCopy: fileID != newest.fileID || len(markers) > 1}
	d.marker.wasCopy = d.marker.isCopy
	if d.marker.isCopy {
		d.Logger.Warn("the data directory is a copy, so each replica waits until all of its voters have confirmed it",
			"directory", directory)
		if err := d.syncCopiedFiles(); err != nil {
			return fmt.Errorf("sync the copied data directory: %w", err)
		}
	}
	if len(markers) == 1 {
		return nil
	}
	// Copies of different ages were written over each other. The remaining marker must keep that evidence.
	d.marker.name.fileID = vfs.FileID{}
	if err := errors.Join(d.FS.Rename(path.Join(directory, newest.formatName()),
		path.Join(directory, d.marker.name.formatName())), d.FS.SyncDirectory(directory)); err != nil {
		return err
	}
	for _, older := range markers[:len(markers)-1] {
		if older != d.marker.name {
			err = errors.Join(err, d.FS.Remove(path.Join(directory, older.formatName())))
		}
	}
	return err
}

// tickMarker renames the marker after the WAL has advanced. Most renames are not synced, because a lost one
// leaves a lower sequence, which is still true.
func (d *Detector) tickMarker() {
	m := &d.marker
	if m.isRenaming || d.Peers.GetNetworkStartTime() == 0 || !d.IsDue(MarkerInterval, 0) {
		return
	}
	// Only the whole catalog shows which replicas the original may have created since the copy.
	if m.isCopy && d.Metadata.IsCatalogCaughtUp() &&
		len(d.Groups.FindGroup(ids.MetadataGroup).GetUncommittedEntries()) == 0 &&
		!slices.ContainsFunc(d.Groups.ListGroups(), d.IsUnconfirmedCopy) {
		d.Logger.Info("all voters have confirmed the copied data directory")
		m.isCopy, m.confirmedSequence = false, d.WAL.GetOpenSequence()
		d.WAL.RequestWrite()
	}
	next := markerName{sequence: d.WAL.GetSyncedSequence()}
	if !m.isCopy && next.sequence >= m.confirmedSequence {
		next.fileID = m.fileID
	}
	if next == m.name {
		return
	}
	m.isRenaming = true
	directory, previous, needsSync := d.Directory.GetCurrentDirectory(), m.name, !m.isSynced ||
		next.fileID != m.name.fileID
	var renameErr, syncErr error
	d.Loop.Go(func() {
		if renameErr = d.FS.Rename(path.Join(directory, previous.formatName()),
			path.Join(directory, next.formatName())); renameErr == nil && needsSync {
			syncErr = d.FS.SyncDirectory(directory)
		}
	}, func() {
		// After an error the next tick tries again. The WAL reports a failed disk.
		m.isRenaming = false
		if renameErr == nil {
			m.name, m.isSynced = next, syncErr == nil
		}
	})
}

// CreateResetMarker has the next start quarantine the data. Unlike the identity file, it needs no free block.
func (d *Detector) CreateResetMarker(done func(error)) {
	directory := d.Directory.GetCurrentDirectory()
	var err error
	d.Loop.Go(func() {
		var file vfs.File
		if file, err = d.FS.Open(path.Join(directory, markerName{sequence: resetSequence}.formatName()), vfs.Create); err == nil {
			err = errors.Join(file.Close(), d.FS.SyncDirectory(directory))
		}
	}, func() { done(err) })
}

// CreateFirstMarker marks the directory of a new incarnation as an original.
func (d *Detector) CreateFirstMarker(directory string) error {
	_, err := d.createMarker(directory, false)
	return err
}

// WasCopy reports whether the data directory was a copy when this boot started.
func (d *Detector) WasCopy() bool { return d.marker.wasCopy }
