package memfs

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrPowerLost fails every operation between a power loss and the restart, and afterwards every
// operation on a file that was opened before.
var ErrPowerLost = errors.New("simulated power loss")

// Operation names a method of vfs.FS or vfs.File.
type Operation string

// The operations that can fail. Close is not among them.
const (
	Open          Operation = "open"
	Rename        Operation = "rename"
	Remove        Operation = "remove"
	MakeDirectory Operation = "mkdir"
	List          Operation = "list"
	SyncDirectory Operation = "syncdir"
	GetSpace      Operation = "statfs"
	GetFileID     Operation = "statx"
	Read          Operation = "read"
	Write         Operation = "write"
	Sync          Operation = "sync"
	Allocate      Operation = "allocate"
	Truncate      Operation = "truncate"
	GetSize       Operation = "stat"
)

// FaultHook runs before each operation, and fails it by returning an error such as syscall.EIO. A
// failed Write is torn, and a failed Sync discards the file's unsynced data. It must not call the FS.
type FaultHook func(operation Operation, path string) error

// SetFaultHook installs hook, or removes the hook if it is nil.
func (m *FS) SetFaultHook(hook FaultHook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultHook = hook
}

// ReadHook may change the bytes that a read of path at offset returns. The file keeps its content. It must not call the FS.
type ReadHook func(path string, offset int64, data []byte)

// SetReadHook installs hook, or removes the hook if it is nil.
func (m *FS) SetReadHook(hook ReadHook) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readHook = hook
}

// SetCapacity sets the disk size. It may be below the space in use; files then cannot grow.
func (m *FS) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// FailPowerAt fails the operation with the given number, counted from 1 for the next one, and all
// later ones, until PowerCycle or RestartProcess. Zero cancels a failure that has not happened yet.
func (m *FS) FailPowerAt(operationNumber int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.operationsUntilPowerLoss = operationNumber
}

// IsPowerLost reports whether the failure that FailPowerAt scheduled has happened.
func (m *FS) IsPowerLost() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isPowerLost
}

func (m *FS) beginOperation(operation Operation, name string) error {
	if m.operationsUntilPowerLoss > 0 {
		m.operationsUntilPowerLoss--
		m.isPowerLost = m.isPowerLost || m.operationsUntilPowerLoss == 0
	}
	if m.isPowerLost {
		return newError(operation, name, ErrPowerLost)
	}
	if m.faultHook != nil {
		if err := m.faultHook(operation, name); err != nil {
			return newError(operation, name, err)
		}
	}
	return nil
}

// RestartProcess models a crash of the process alone: open files become invalid, and unsynced data
// stays readable and unsynced.
func (m *FS) RestartProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.beginBoot()
}

func (m *FS) beginBoot() {
	m.bootCount++
	m.operationsUntilPowerLoss, m.isPowerLost = 0, false
}

// PowerCycle models a power loss and the restart. Any subset of the unsynced sectors, size changes
// and directory operations survives.
func (m *FS) PowerCycle() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.beginBoot()
	m.loseUnsyncedLinks()
	m.usedBytes = 0
	m.root.walk("", func(_ string, node *inode) {
		node.entries, node.isRemoved = maps.Clone(node.durableEntries), false
		if len(node.unsynced) > 0 {
			m.loseUnsyncedContent(node)
		}
		m.usedBytes += node.current.size
	})
}

// drawKeepPercent favors the extremes, which independent choices per item would almost never produce.
func (m *FS) drawKeepPercent() int { return [...]int{0, 100, 50, 90}[m.random.IntN(4)] }

func (m *FS) loseUnsyncedContent(node *inode) {
	keepPercent := m.drawKeepPercent()
	for _, change := range node.unsynced {
		switch {
		case m.random.IntN(100) < keepPercent:
			node.durable.apply(change)
		case change.pages != nil && m.random.IntN(4) > 0:
			size := node.durable.size
			node.durable.apply(m.tearWrite(&node.durable, change))
			if m.random.IntN(4) == 0 {
				node.durable.resize(size)
			}
		}
	}
	node.current, node.unsynced = node.durable.clone(), nil
}

// tearWrite returns write with a random subset of its sectors replaced by those of base.
func (m *FS) tearWrite(base *content, write mutation) mutation {
	const sectorsPerPage = pageBytes / sectorBytes
	keepPercent := m.drawKeepPercent()
	sectorLimit := len(write.pages) * sectorsPerPage
	if m.random.IntN(2) == 0 {
		sectorLimit = m.random.IntN(sectorLimit)
	}
	torn := mutation{make([]*page, len(write.pages)), write.end}
	for index, source := range write.pages {
		torn.pages[index] = base.copyPage(write.getFirstPageIndex() + index)
		for sector := range sectorsPerPage {
			if index*sectorsPerPage+sector < sectorLimit && m.random.IntN(100) < keepPercent {
				copy(torn.pages[index][sector*sectorBytes:][:sectorBytes], source[sector*sectorBytes:])
			}
		}
	}
	return torn
}

// FlipBit inverts one bit of a file, on the medium too.
func (m *FS) FlipBit(name string, bitOffset int64) error {
	return m.damageFile(name, bitOffset/8, func(version *content) {
		index := int(bitOffset / 8 / pageBytes)
		damaged := version.copyPage(index)
		damaged[bitOffset/8%pageBytes] ^= 1 << (bitOffset % 8)
		version.setPage(index, damaged)
	})
}

// TruncateFile durably shortens a file to size, which need not be aligned.
func (m *FS) TruncateFile(name string, size int64) error {
	return m.damageFile(name, size, func(version *content) { version.resize(size) })
}

// damageFile applies damage to the versions of a file that extend beyond offset.
func (m *FS) damageFile(name string, offset int64, damage func(*content)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.findInode(name)
	if node == nil || offset >= node.current.size {
		return fmt.Errorf("memfs: no file %s with a byte at offset %d", name, offset)
	}
	m.usedBytes -= node.current.size
	damage(&node.current)
	m.usedBytes += node.current.size
	if offset < node.durable.size {
		damage(&node.durable)
	}
	return nil
}

// Clone returns an independent copy, unsynced state included, without open files or scheduled
// faults. File data is shared. PowerCycle on the copy yields a disk snapshot.
func (m *FS) Clone() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New(m.random.Uint64())
	copies := inodeCopies{}
	clone.root, clone.capacityBytes, clone.usedBytes = copies.getCopy(m.root), m.capacityBytes, m.usedBytes
	clone.lastInodeNumber = m.lastInodeNumber
	for _, operation := range m.unsyncedLinks {
		operation = slices.Clone(operation)
		for index, change := range operation {
			operation[index] = link{entry{copies.getCopy(change.directory), change.name}, copies.getCopy(change.target)}
		}
		clone.unsyncedLinks = append(clone.unsyncedLinks, operation)
	}
	return clone
}

// inodeCopies maps inodes to their copies, so that a clone preserves identity.
type inodeCopies map[*inode]*inode

func (c inodeCopies) getCopy(node *inode) *inode {
	if node == nil || c[node] != nil {
		return c[node]
	}
	result := &inode{number: node.number, current: node.current.clone(), durable: node.durable.clone(), unsynced: slices.Clone(node.unsynced)}
	c[node] = result
	result.entries, result.durableEntries = c.copyEntries(node.entries), c.copyEntries(node.durableEntries)
	return result
}

func (c inodeCopies) copyEntries(entries map[string]*inode) map[string]*inode {
	entries = maps.Clone(entries)
	for name, child := range entries {
		entries[name] = c.getCopy(child)
	}
	return entries
}
