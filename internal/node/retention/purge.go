package retention

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// statusDelay is how long a new leader may lack the status of a live follower.
const statusDelay = 5 * time.Second

// purgeWait measures delete.retention.ms for one purge candidate on this node's monotonic clock.
type purgeWait struct {
	candidate int64
	startTime time.Duration
	// behindTime is when a member had last not compacted through candidate, before isCompacted was first true.
	behindTime  time.Duration
	isCompacted bool
}

// getPurgePoint returns the next purge point if it is old enough and every member has compacted through
// it. Otherwise a replica could copy a record from one source and miss its tombstone at the next.
func (p *Planner) getPurgePoint(g *group.Group, now, deleteRetentionMillis int64) int64 {
	state, wait := g.GetState(), &getState(g).purgeWait
	compactedThrough, isComplete := max(g.GetCoverage().CompactedThrough, state.LogStart), true
	g.VisitProgress(func(progress raft.Progress) {
		compactedThrough = min(compactedThrough, progress.Status.CompactedThrough)
		isComplete = isComplete && progress.Status.IsComplete
	})
	if wait.candidate != state.PurgeCandidate {
		*wait = purgeWait{candidate: state.PurgeCandidate, startTime: p.Now()}
	}
	if compactedThrough < state.PurgeCandidate {
		if !wait.isCompacted && g.GetLeaderAge() > statusDelay {
			wait.behindTime = p.Now()
		}
		return 0
	}
	wait.isCompacted = true
	ageMillis := max(now-state.PurgeCandidateTime, (p.Now() - wait.startTime).Milliseconds()) // a fast clock may have dated it
	if wait.behindTime != 0 {
		// Until then a consumer could read a deleted value from that member.
		ageMillis = min(ageMillis, (p.Now() - wait.behindTime).Milliseconds())
	}
	if !isComplete || ageMillis < deleteRetentionMillis {
		return 0
	}
	return state.PurgeCandidate
}
