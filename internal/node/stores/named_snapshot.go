package stores

import (
	"errors"
	"io/fs"
	"path"

	"pacelog/internal/storage/vfs"
)

// namedSnapshotName is the file of a store's directory that holds replica.Replica.EncodeNamedSnapshot.
const namedSnapshotName = "named-producers"

// GetNamedSnapshotFile returns what vfs.WriteSmallFiles must store for ReadNamedSnapshot.
func GetNamedSnapshotFile(storeDirectory string, snapshot []byte) vfs.SmallFile {
	return vfs.SmallFile{Path: path.Join(storeDirectory, namedSnapshotName), Content: snapshot}
}

// ReadNamedSnapshot returns nil if the file is lost, which must not prevent the recovery of the records. That takes two
// reads that find it missing or damaged, or a bad sector. It blocks.
func ReadNamedSnapshot(fileSystem vfs.FS, storeDirectory string) ([]byte, error) {
	name := path.Join(storeDirectory, namedSnapshotName)
	var snapshot []byte
	var err error
	read := func() error {
		snapshot, err = vfs.ReadSmallFile(fileSystem, name)
		return err
	}
	for range 2 {
		if read() == nil {
			return snapshot, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) || vfs.IsBadSector(read, func() error { return vfs.ReadNearbyPage(fileSystem, name) }) {
		return nil, nil
	}
	return snapshot, err
}
