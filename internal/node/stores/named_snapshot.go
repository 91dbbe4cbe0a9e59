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

// ReadNamedSnapshot returns nil if the file is lost, which must not prevent the recovery of the records. It blocks.
func ReadNamedSnapshot(fileSystem vfs.FS, storeDirectory string) ([]byte, error) {
	snapshot, err := vfs.ReadSmallFile(fileSystem, path.Join(storeDirectory, namedSnapshotName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) || vfs.IsMediaError(err) {
		return nil, nil
	}
	return snapshot, err
}
