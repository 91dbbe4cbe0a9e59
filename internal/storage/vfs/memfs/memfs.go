// Package memfs is a deterministic in-memory vfs.FS for tests and the simulator. It models what a
// disk may do to data that was not synced, and injects faults. Misaligned I/O panics.
package memfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"pacelog/internal/storage/vfs"
)

const defaultCapacityBytes = 1 << 40

// FS implements vfs.FS. It starts with the empty directory "/", which is also the base of relative paths.
type FS struct {
	mutex           sync.Mutex
	random          *rand.Rand
	root            *inode
	lastInodeNumber uint64
	// unsyncedLinks holds the directory operations that a power loss may undo, oldest first.
	unsyncedLinks []linkOperation
	capacityBytes int64
	usedBytes     int64
	usage         vfs.Usage
	faultHook     FaultHook
	readHook      ReadHook
	// bootCount invalidates the files that were opened before a restart.
	bootCount                int
	operationsUntilPowerLoss int
	isPowerLost              bool
}

// New returns an empty file system whose random choices depend on seed alone.
func New(seed uint64) *FS {
	return &FS{random: rand.New(rand.NewPCG(seed, 0)), root: newDirectory(), capacityBytes: defaultCapacityBytes}
}

// findInode returns nil if nothing exists at name.
func (m *FS) findInode(name string) *inode {
	node := m.root
	for element := range strings.SplitSeq(path.Clean(name), "/") {
		if element == "" || element == "." {
			continue
		}
		if node = node.entries[element]; node == nil {
			return nil
		}
	}
	return node
}

// beginEntryOperation admits an operation on name and returns its directory entry, whose target is
// nil if name does not exist.
func (m *FS) beginEntryOperation(operation Operation, name string) (link, error) {
	if err := m.beginOperation(operation, name); err != nil {
		return link{}, err
	}
	return m.findEntry(operation, name)
}

func (m *FS) findEntry(operation Operation, name string) (link, error) {
	parentPath, base := path.Split(path.Clean(name))
	parent := m.findInode(parentPath)
	if parent == nil || !parent.isDirectory() {
		return link{}, newError(operation, name, syscall.ENOENT)
	}
	if base == "" || base == "." {
		return link{target: parent}, nil
	}
	return link{entry{parent, base}, parent.entries[base]}, nil
}

func (m *FS) beginDirectoryOperation(operation Operation, name string) (*inode, error) {
	found, err := m.beginEntryOperation(operation, name)
	switch {
	case err != nil:
		return nil, err
	case found.target == nil:
		return nil, newError(operation, name, syscall.ENOENT)
	case !found.target.isDirectory():
		return nil, newError(operation, name, syscall.ENOTDIR)
	}
	return found.target, nil
}

func newError(operation Operation, name string, err error) error {
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}

// Open implements vfs.FS.
func (m *FS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, err := m.beginEntryOperation(Open, name)
	switch {
	case err != nil:
		return nil, err
	case found.target == nil && mode&vfs.Create == 0:
		return nil, newError(Open, name, syscall.ENOENT)
	case found.target == nil:
		found.target = &inode{number: m.allocateInodeNumber()}
		m.changeLinks(found)
	case found.target.isDirectory():
		return nil, newError(Open, name, syscall.EISDIR)
	}
	return &file{fs: m, inode: found.target, path: name, mode: mode, bootCount: m.bootCount}, nil
}

// Rename implements vfs.FS.
func (m *FS) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source, err := m.beginEntryOperation(Rename, oldPath)
	if err != nil {
		return err
	}
	destination, err := m.findEntry(Rename, newPath)
	switch {
	case err != nil:
		return err
	case source.target == nil:
		return newError(Rename, oldPath, syscall.ENOENT)
	case destination.target == nil:
	case destination.target.isDirectory(): // as os.Rename does, even if the directory is empty
		return newError(Rename, newPath, syscall.EEXIST)
	case source.target == destination.target:
		return nil
	case source.target.isDirectory():
		return newError(Rename, newPath, syscall.ENOTDIR)
	default:
		m.releaseSpace(destination.target)
	}
	m.changeLinks(link{source.entry, nil}, link{destination.entry, source.target})
	return nil
}

// Remove implements vfs.FS.
func (m *FS) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, err := m.beginEntryOperation(Remove, name)
	switch {
	case err != nil:
		return err
	case found.target == nil:
		return newError(Remove, name, syscall.ENOENT)
	case len(found.target.entries) > 0:
		return newError(Remove, name, syscall.ENOTEMPTY)
	}
	m.releaseSpace(found.target)
	m.changeLinks(link{found.entry, nil})
	return nil
}

func (m *FS) releaseSpace(node *inode) {
	m.usedBytes -= node.current.size
	node.isRemoved = true
}

// MakeDirectory implements vfs.FS. The parent must exist.
func (m *FS) MakeDirectory(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	found, err := m.beginEntryOperation(MakeDirectory, name)
	if err == nil && found.target == nil {
		m.changeLinks(link{found.entry, newDirectory()})
	}
	return err
}

// List implements vfs.FS.
func (m *FS) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.beginDirectoryOperation(List, directory)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(node.entries)), nil
}

// SyncDirectory implements vfs.FS.
func (m *FS) SyncDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, err := m.beginDirectoryOperation(SyncDirectory, directory)
	if err != nil {
		return err
	}
	m.usage.SyncCount++
	m.syncLinks(node)
	return nil
}

// RunSyncs implements vfs.FS. It runs them in order, and counts them as one sync in the usage.
func (m *FS) RunSyncs(syncs []func()) {
	var sharedCount int64 // the syncs of the longest function so far
	for _, run := range syncs {
		countBefore := m.GetUsage().SyncCount
		run()
		m.mutex.Lock()
		count := m.usage.SyncCount - countBefore
		m.usage.SyncCount -= min(count, sharedCount)
		sharedCount = max(sharedCount, count, 1)
		m.mutex.Unlock()
	}
}

// GetSpace implements vfs.FS. A file occupies its size.
func (m *FS) GetSpace(name string) (freeBytes, totalBytes int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.beginOperation(GetSpace, name); err != nil {
		return 0, 0, err
	}
	return max(m.capacityBytes-m.usedBytes, 0), m.capacityBytes, nil
}

// GetUsage returns the device work of all operations so far.
func (m *FS) GetUsage() vfs.Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usage
}

// FileInfo describes a regular file.
type FileInfo struct {
	Path string // absolute
	Size int64
}

// ListFiles returns every regular file in a fixed order. It does not count as an operation.
func (m *FS) ListFiles() []FileInfo {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var files []FileInfo
	m.root.walk("", func(name string, node *inode) {
		if !node.isDirectory() {
			files = append(files, FileInfo{name, node.current.size})
		}
	})
	return files
}
