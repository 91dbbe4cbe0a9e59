package reads

import (
	"slices"
	"time"

	"pacelog/internal/node/access"
	"pacelog/internal/node/group"
)

// failedDiskTimeout is how long a client waits for a failed disk that may never complete its read.
const failedDiskTimeout = time.Second

// diskWaitTimeout ends every other wait, before the usual timeout of a client.
const diskWaitTimeout = 20 * time.Second

// diskWait is a request that waits for segments.
type diskWait struct {
	group     *group.Group
	startTime time.Duration
	isLocal   bool   // no other replica could answer
	refuse    func() // nil once the request has its answer
}

// startDiskWait calls refuse if the disk fails and the replica does not lead, or after diskWaitTimeout, unless finish
// precedes that.
func (s *Service) startDiskWait(g *group.Group, consistency access.Consistency, refuse func()) *diskWait {
	wait := &diskWait{group: g, startTime: s.Now(), isLocal: consistency == access.Local, refuse: refuse}
	s.diskWaits = append(s.diskWaits, wait)
	return wait
}

// finish reports whether the request still needs its answer.
func (w *diskWait) finish() bool {
	isOpen := w.refuse != nil
	w.refuse = nil
	return isOpen
}

func (s *Service) expireDiskWaits() {
	s.suspendHungChunks()
	s.diskWaits = slices.DeleteFunc(s.diskWaits, func(wait *diskWait) bool { return wait.refuse == nil })
	for _, wait := range s.diskWaits {
		timeout := diskWaitTimeout
		if !wait.isLocal && s.Health.GetDiskProblem() != "" && wait.group.GetLeaderTerm() == 0 {
			timeout = failedDiskTimeout
		}
		if refuse := wait.refuse; s.Now()-wait.startTime >= timeout && wait.finish() {
			refuse()
		}
	}
}
