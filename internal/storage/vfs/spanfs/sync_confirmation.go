package spanfs

import "pacelog/internal/storage/vfs"

// SetSyncConfirmation makes each sync on a secondary end with confirmSync for that disk, and fail with its error.
// confirmSync must be safe for concurrent use, and must not use the tree.
func (t *tree) SetSyncConfirmation(confirmSync func(disk int) error) {
	t.syncConfirmation.Store(&confirmSync)
}

func (t *tree) confirmSync(disk int) error {
	if confirm := t.syncConfirmation.Load(); confirm != nil && disk != Primary {
		return (*confirm)(disk)
	}
	return nil
}

// secondaryFile confirms its syncs. No file of a secondary is opened with vfs.SyncWrites.
type secondaryFile struct {
	vfs.File
	tree *tree
	disk int
}

func (f *secondaryFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.tree.confirmSync(f.disk)
}

func (t *tree) openFile(disk int, physicalPath string, mode vfs.Mode) (vfs.File, error) {
	file, err := t.inner.Open(physicalPath, mode)
	if err != nil || disk == Primary {
		return file, err
	}
	return &secondaryFile{file, t, disk}, nil
}
