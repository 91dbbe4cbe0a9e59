package reads

import (
	"slices"
	"time"

	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
)

// failedDiskTimeout is how long a client waits for a failed disk that may never complete its read.
const failedDiskTimeout = time.Second

// diskWait is a request that waits for segments, and that another replica could answer.
type diskWait struct {
	group     *group.Group
	startTime time.Duration
	refuse    func() // nil once the request has its answer
}

// startDiskWait calls refuse if the disk fails and the replica does not lead, unless finish precedes that.
func (s *Service) startDiskWait(g *group.Group, consistency access.Consistency, refuse func()) *diskWait {
	wait := &diskWait{group: g, startTime: s.Now(), refuse: refuse}
	if consistency != access.Local {
		s.diskWaits = append(s.diskWaits, wait)
	}
	return wait
}

// finish reports whether the request still needs its answer.
func (w *diskWait) finish() bool {
	isOpen := w.refuse != nil
	w.refuse = nil
	return isOpen
}

func (s *Service) expireDiskWaits() {
	s.diskWaits = slices.DeleteFunc(s.diskWaits, func(wait *diskWait) bool { return wait.refuse == nil })
	if len(s.diskWaits) == 0 || s.Health.GetDiskProblem() == "" {
		return
	}
	for _, wait := range s.diskWaits {
		isExpired := s.Now()-wait.startTime >= failedDiskTimeout && wait.group.GetLeaderTerm() == 0
		if refuse := wait.refuse; isExpired && wait.finish() {
			refuse()
		}
	}
}
