package stores

import (
	"slices"
	"sync/atomic"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/storage/vfs/spanfs"
)

const (
	// A store changes disks if its own has imbalanceFactor times as many stores per usable byte as another would have.
	imbalanceFactor = 2
	// maxBalancedCount bounds such changes per call. The stores of a disk without room all leave at once.
	maxBalancedCount = 64
)

// diskChoice is where a store creates its data files. A change copies nothing: the earlier files stay where they are.
type diskChoice struct {
	target atomic.Int32 // jobs read it off the loop
	index  int          // in Manager.storesByDisk[target]
	// hasUsedPrimary means that some of the store's files may be on the WAL's disk.
	hasUsedPrimary bool
}

func (c *diskChoice) getTarget() int { return int(c.target.Load()) }

// GetScheduler returns that of the disk which a job of class uses for the replica's store. Jobs that may read from
// the WAL's disk are paced there, because only that scheduler protects appends.
func (s *Manager) GetScheduler(g *group.Group, class iosched.Class) *iosched.Scheduler {
	choice := &getState(g).choice
	if choice.hasUsedPrimary && class != iosched.Flush && class != iosched.BackfillWrite && class != iosched.DeferredWrite {
		return s.Schedulers[spanfs.Primary]
	}
	return s.Schedulers[choice.getTarget()]
}

// newStoreFS returns the file system of one store.
func (s *Manager) newStoreFS(choice *diskChoice) vfs.FS {
	files := s.Disks.FS
	if s.Disks.Span != nil {
		files = s.Disks.Span.NewView(choice.getTarget)
	}
	return vfs.NewSplitFS(files, func() int { return s.Schedulers[choice.getTarget()].GetMaxOperationBytes() })
}

// countDataFiles returns nil on a node with one disk. It blocks.
func (s *Manager) countDataFiles(directory string) ([]int, error) {
	if s.Disks.Span == nil {
		return nil, nil
	}
	return s.Disks.Span.CountDataFiles(directory)
}

// chooseDisk keeps an opened store on the disk that has most of its files, if that has room. The metadata group
// stays with the WAL, because a catalog with a gap cannot be recovered.
func (s *Manager) chooseDisk(g *group.Group, fileCounts []int) {
	if fileCounts == nil || g.ID == ids.MetadataGroup {
		return
	}
	weights, disk := s.Disk.GetWeights(), slices.Index(fileCounts, slices.Max(fileCounts))
	if fileCounts[disk] == 0 || weights[disk] == 0 {
		disk = s.findEmptiestDisk(weights)
	}
	getState(g).choice.hasUsedPrimary = fileCounts[spanfs.Primary] > 0
	s.addToDisk(g, disk)
}

// findEmptiestDisk returns the disk that would have the fewest stores per weight with one more.
func (s *Manager) findEmptiestDisk(weights []float64) (emptiest int) {
	for disk, weight := range weights {
		if weight/float64(s.CountStores(disk)+1) > weights[emptiest]/float64(s.CountStores(emptiest)+1) {
			emptiest = disk
		}
	}
	return emptiest
}

func (s *Manager) addToDisk(g *group.Group, disk int) {
	choice := &getState(g).choice
	choice.target.Store(int32(disk))
	choice.index, choice.hasUsedPrimary = len(s.storesByDisk[disk]), choice.hasUsedPrimary || disk == spanfs.Primary
	s.storesByDisk[disk] = append(s.storesByDisk[disk], g)
}

// removeFromDisk does nothing unless addToDisk has added the replica.
func (s *Manager) removeFromDisk(g *group.Group) {
	choice := &getState(g).choice
	groups := s.storesByDisk[choice.getTarget()]
	if last := len(groups) - 1; choice.index <= last && groups[choice.index] == g {
		groups[choice.index], getState(groups[last]).choice.index = groups[last], choice.index
		s.storesByDisk[choice.getTarget()] = slices.Delete(groups, last, last+1)
	}
}

// CountStores returns how many open stores of data groups create their files on disk. It is 0 on a node with one disk.
func (s *Manager) CountStores(disk int) int { return len(s.storesByDisk[disk]) }

// BalanceStores follows each change of the disks' weights.
func (s *Manager) BalanceStores() {
	weights := s.Disk.GetWeights()
	for source, weight := range weights {
		for movedCount := 0; s.CountStores(source) > 0 && (weight == 0 || movedCount < maxBalancedCount); movedCount++ {
			destination := s.findEmptiestDisk(weights)
			if imbalanceFactor*weight/float64(s.CountStores(source)) >= weights[destination]/float64(s.CountStores(destination)+1) {
				break
			}
			g := s.storesByDisk[source][s.CountStores(source)-1]
			s.removeFromDisk(g)
			s.addToDisk(g, destination)
			if store := getState(g).store; store != nil {
				store.SealFiles()
				g.Activate()
			}
		}
	}
}
