package datadir

import (
	"errors"
	"io/fs"
	"path"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/wal"
)

// A new incarnation needs a WAL, and only a running node can learn that its quarantined data may go. The spare file holds
// the space for that, even if another program takes the reserve. See journal/bugs/bug-damaged-wal-on-full-disk.md.

const (
	spareFileName   = "spare-space"
	minWALFileCount = 2
	// The spare file is created only if minFreeSpareFactor times its size is free.
	minFreeSpareFactor = 8
)

// ErrNoSpaceForWAL reports that a directory with data needs a new incarnation, and lacks the space even without its spare file.
var ErrNoSpaceForWAL = errors.New("no space for a new WAL")

func (d *Directory) getSparePath() string { return path.Join(d.Config.DataDirectory, spareFileName) }

// getSpareBytes includes half a WAL file for the identity, the marker and the catalog.
func (d *Directory) getSpareBytes() int64 {
	fileBytes := d.Limits.WALGeometry.FileBytes
	return vfs.AlignUp(minWALFileCount*fileBytes + max(fileBytes/2, 256<<10))
}

// ReserveSpareSpace allocates the spare file if the disk has ample space. It blocks.
func (d *Directory) ReserveSpareSpace() {
	freeBytes, _, err := d.FS.GetSpace(d.Config.DataDirectory)
	if err == nil && freeBytes >= minFreeSpareFactor*d.getSpareBytes() {
		err = d.allocateSpareFile()
	}
	if err != nil {
		d.Logger.Warn("could not reserve the space for a new WAL", "path", d.getSparePath(), "error", err)
	}
}

func (d *Directory) allocateSpareFile() error {
	file, err := d.FS.Open(d.getSparePath(), vfs.Create)
	if err != nil {
		return err
	}
	// An existing file may be a sparse copy.
	if err = file.Allocate(d.getSpareBytes()); err == nil {
		err = errors.Join(file.Sync(), d.FS.SyncDirectory(d.Config.DataDirectory))
	}
	return errors.Join(err, file.Close())
}

// makeRoomForWAL returns the geometry of the WAL that replaces a quarantined one. If the usual one does not fit, it removes
// the spare file, and leaves half of the space to the stores. The log adds files later, as it needs them.
func (d *Directory) makeRoomForWAL() (wal.Geometry, error) {
	geometry := d.Limits.WALGeometry
	freeBytes, _, err := d.FS.GetSpace(d.Config.DataDirectory)
	if err != nil || freeBytes > wal.DefaultFileCount*geometry.FileBytes+d.getSpareBytes() {
		return geometry, err
	}
	if err := d.FS.Remove(d.getSparePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return geometry, err
	}
	if err = d.FS.SyncDirectory(d.Config.DataDirectory); err == nil {
		freeBytes, _, err = d.FS.GetSpace(d.Config.DataDirectory)
	}
	geometry.FileCount = int(min(max(freeBytes/2/geometry.FileBytes, minWALFileCount), wal.DefaultFileCount))
	return geometry, err
}
