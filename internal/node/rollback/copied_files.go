package rollback

import (
	"errors"
	"io/fs"
	"path"

	"pacelog/internal/node/datadir"
	"pacelog/internal/storage/vfs"
)

// syncCopiedFiles blocks. Every store takes the files that it finds for durable, and cp syncs none.
func (d *Detector) syncCopiedFiles() error {
	root := d.Config.DataDirectory
	paths, err := d.Directory.ListIncarnationDirectories()
	for _, copied := range append(paths, path.Join(root, datadir.IdentityFileName), path.Join(root, datadir.DisplacedName)) {
		if syncErr := vfs.SyncTree(d.FS, copied); !errors.Is(syncErr, fs.ErrNotExist) {
			err = errors.Join(err, syncErr)
		}
	}
	// The parent may be unreadable, or on a file system without syncs.
	_ = d.FS.SyncDirectory(path.Join(root, ".."))
	return errors.Join(err, d.FS.SyncDirectory(root))
}
