package httpapi

import "sync"

// The requests that wait for memory are bounded, because their goroutines hold some meanwhile. Beyond
// maxMemoryWaiterCount, as many again are admitted for users who have few.
const (
	maxMemoryWaiterCount        = 1024
	guaranteedMemoryWaiterCount = 64
)

type memoryWaiters struct {
	mutex        sync.Mutex
	count        int
	countByOwner map[uint64]int
}

// addWaiter counts a request until removeWaiter, and reports whether it may wait.
func (w *memoryWaiters) addWaiter(owner uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.countByOwner == nil {
		w.countByOwner = map[uint64]int{}
	}
	w.count++
	w.countByOwner[owner]++
	return w.count <= maxMemoryWaiterCount || w.count <= 2*maxMemoryWaiterCount && w.countByOwner[owner] <= guaranteedMemoryWaiterCount
}

func (w *memoryWaiters) removeWaiter(owner uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.count--
	if w.countByOwner[owner]--; w.countByOwner[owner] == 0 {
		delete(w.countByOwner, owner)
	}
}
