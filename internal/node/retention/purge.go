package retention

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// purgeWait measures delete.retention.ms for one purge candidate on this node's monotonic clock.
type purgeWait struct {
	candidate int64
	// startTime is when this node first saw every member compacted through candidate. Until then a consumer could read
	// a deleted value from one of them.
	startTime time.Duration
	// proposedTerm is the term in which this node proposed the start of the wait, or 0.
	proposedTerm uint64
}

// advancePurgeWait returns the next purge point once every member has been compacted through it for
// deleteRetentionMillis. Otherwise a replica could copy a record from one source and miss its tombstone at the next.
func (p *Planner) advancePurgeWait(g *group.Group, now, deleteRetentionMillis int64) int64 {
	state, wait := g.GetState(), &getState(g).purgeWait
	compactedThrough, isComplete := max(g.GetCoverage().CompactedThrough, state.LogStart), true
	g.VisitProgress(func(progress raft.Progress) {
		compactedThrough = min(compactedThrough, progress.Status.CompactedThrough)
		isComplete = isComplete && progress.Status.IsComplete
	})
	if state.PurgeCandidate <= state.PurgePoint || compactedThrough < state.PurgeCandidate {
		return 0
	}
	if wait.candidate != state.PurgeCandidate {
		*wait = purgeWait{candidate: state.PurgeCandidate, startTime: p.Now()}
	}
	ageMillis := (p.Now() - wait.startTime).Milliseconds()
	if state.HasPurgeWaitStarted && wait.proposedTerm == 0 {
		ageMillis = max(ageMillis, now-state.PurgeCandidateTime) // a fast clock may have dated it
	}
	if isComplete && ageMillis >= deleteRetentionMillis {
		return state.PurgeCandidate
	}
	// Without that entry, each leader waits for the whole time.
	if !state.HasPurgeWaitStarted && wait.proposedTerm != g.GetTerm() && now != 0 && g.CanPropose() && g.ProposePurgeWait(wait.candidate) {
		wait.proposedTerm = g.GetTerm()
	}
	return 0
}
