package memfs

import (
	"maps"
	"path"
	"slices"
	"syscall"

	"pacelog/internal/storage/vfs"
)

// GetFileID implements vfs.FS.
func (m *FS) GetFileID(name string) (vfs.FileID, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, err := m.beginEntryOperation(GetFileID, name)
	switch {
	case err != nil:
		return vfs.FileID{}, err
	case found.target == nil:
		return vfs.FileID{}, newError(GetFileID, name, syscall.ENOENT)
	}
	return vfs.FileID{Inode: found.target.number}, nil
}

func (m *FS) allocateInodeNumber() uint64 {
	m.lastInodeNumber++
	return m.lastInodeNumber
}

// CopyFiles is Clone with a new ID for every file, as cp, rsync and tar leave them.
func (m *FS) CopyFiles() *FS {
	copied := m.Clone()
	copied.root.walk("", func(_ string, node *inode) { node.number = copied.allocateInodeNumber() })
	return copied
}

// OverwriteFiles durably writes the files of source over those of m, as cp onto an existing tree does: existing
// files keep their IDs, and those that source lacks stay. No process may be using m.
func (m *FS) OverwriteFiles(source *FS) {
	m.PowerCycle()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source.root.walk("", func(name string, original *inode) {
		target := m.findInode(name)
		if target == nil {
			if target = (&inode{number: m.allocateInodeNumber()}); original.isDirectory() {
				target = newDirectory()
			}
			parent := m.findInode(path.Dir(name))
			parent.entries[path.Base(name)], parent.durableEntries[path.Base(name)] = target, target
		}
		m.usedBytes += original.current.size - target.current.size
		target.current, target.durable = original.current.clone(), original.current.clone()
	})
}

// AddMountPoints durably creates those of the directories that are missing. Their parent is the root.
func (m *FS) AddMountPoints(directories []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, directory := range directories {
		if name := path.Base(directory); m.root.entries[name] == nil {
			m.root.entries[name] = newDirectory()
			m.root.durableEntries[name] = m.root.entries[name]
		}
	}
}

// RestoreEntries gives the selected paths directly below the root the state that they have in source, as if they were one
// volume. No process may be using m, and source must have nothing unsynced.
func (m *FS) RestoreEntries(source *FS, isSelected func(path string) bool) {
	m.PowerCycle()
	m.mutex.Lock()
	maps.DeleteFunc(m.root.durableEntries, func(name string, _ *inode) bool { return isSelected("/" + name) })
	restored := source.Clone().root.entries
	for _, name := range slices.Sorted(maps.Keys(restored)) {
		if isSelected("/" + name) {
			m.root.durableEntries[name] = restored[name]
		}
	}
	m.mutex.Unlock()
	m.PowerCycle()
}
