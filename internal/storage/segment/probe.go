package segment

import (
	"io/fs"
	"path"
	"slices"

	"pacelog/internal/storage/vfs"
)

// ReadNewestSegmentPage is vfs.ReadNearbyPage for the last segment that was created in directory.
func ReadNewestSegmentPage(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != segmentSuffix })
	if len(names) == 0 {
		return fs.ErrNotExist
	}
	return vfs.ReadNearbyPage(fileSystem, path.Join(directory, slices.Max(names)))
}
