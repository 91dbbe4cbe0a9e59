package datadir

import (
	"errors"
	"io/fs"
	"path"

	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
	"pacelog/internal/storage/wal"
)

// A new incarnation needs a WAL, and only a running node can learn that its quarantined data may go. The spare file holds
// the space for that, even if another program takes the reserve. See journal/bugs/bug-damaged-wal-on-full-disk.md.

const (
	spareFileName   = "spare-space"
	minWALFileCount = 2
	// minSpareBytes is all that a secondary needs, for the incarnation's directory, its position and the identity.
	minSpareBytes = 256 << 10
	// The spare file is created only if minFreeSpareFactor times its size is free.
	minFreeSpareFactor = 8
)

// ErrNoSpaceForWAL reports that a directory with data needs a new incarnation, and lacks the space even without its spare files.
var ErrNoSpaceForWAL = errors.New("no space for a new WAL")

// getSpareBytes includes half a WAL file for the identity, the marker and the catalog.
func (d *Directory) getSpareBytes() int64 {
	fileBytes := d.Limits.WALGeometry.FileBytes
	return vfs.AlignUp(minWALFileCount*fileBytes + max(fileBytes/2, minSpareBytes))
}

// ReserveSpareSpace allocates the spare file of each disk that has ample space. It blocks.
func (d *Directory) ReserveSpareSpace() {
	for disk, member := range d.Disks.Members {
		spareBytes := int64(minSpareBytes)
		if disk == spanfs.Primary {
			spareBytes = d.getSpareBytes()
		}
		freeBytes, _, err := d.Disks.Physical.GetSpace(member.Path)
		if err == nil && freeBytes >= minFreeSpareFactor*spareBytes {
			err = allocateSpareFile(d.Disks.Physical, member.Path, spareBytes)
		}
		if err != nil {
			d.Logger.Warn("could not reserve the space for a new WAL", "path", member.Path, "error", err)
		}
	}
}

func allocateSpareFile(files vfs.FS, directory string, spareBytes int64) error {
	file, err := files.Open(path.Join(directory, spareFileName), vfs.Create)
	if err != nil {
		return err
	}
	// An existing file may be a sparse copy.
	if err = file.Allocate(spareBytes); err == nil {
		err = errors.Join(file.Sync(), files.SyncDirectory(directory))
	}
	return errors.Join(err, file.Close())
}

func removeSpareFile(files vfs.FS, directory string) error {
	if err := files.Remove(path.Join(directory, spareFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.SyncDirectory(directory)
}

// makeRoomForWAL returns the geometry of the WAL that replaces a quarantined one. If the usual one does not fit, it removes
// the spare file, and leaves half of the space to the stores. The log adds files later, as it needs them.
func (d *Directory) makeRoomForWAL() (wal.Geometry, error) {
	geometry := d.Limits.WALGeometry
	for _, secondary := range d.Disks.Members[1:] {
		if err := removeSpareFile(d.Disks.Physical, secondary.Path); err != nil {
			return geometry, err
		}
	}
	freeBytes, _, err := d.FS.GetSpace(d.Config.DataDirectory)
	if err != nil || freeBytes > wal.DefaultFileCount*geometry.FileBytes+d.getSpareBytes() {
		return geometry, err
	}
	if err = removeSpareFile(d.Disks.Physical, d.Config.DataDirectory); err == nil {
		freeBytes, _, err = d.FS.GetSpace(d.Config.DataDirectory)
	}
	geometry.FileCount = int(min(max(freeBytes/2/geometry.FileBytes, minWALFileCount), wal.DefaultFileCount))
	return geometry, err
}
