package retention

import (
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
)

// Two clocks that disagree cannot show which is right, but a record is at least as old as the time for which a replica
// has known it, by the monotonic clock. Followers measure that time too, so that it does not restart when they lead.

// samplesPerRetention bounds by how much findElapsedOffset is late, as a fraction of minAgeMillis.
const samplesPerRetention = 64

type logEndSample struct {
	offset int64
	time   time.Duration
}

// logEndHistory spans terms. Only a recovery reuses offsets, and it replaces every replica together with its history.
type logEndHistory struct {
	samples []logEndSample // oldest first
}

// findElapsedOffset returns an offset below which every record has been committed for over minAgeMillis, or 0 if it
// knows none above start. It samples the log end only while hasUnreliableTimes. Each age needs its own history.
func (p *Planner) findElapsedOffset(g *group.Group, history *logEndHistory, start, minAgeMillis int64) (offset int64) {
	state := g.GetState()
	for len(history.samples) > 2*samplesPerRetention || len(history.samples) > 0 && history.samples[0].offset <= start {
		history.samples = history.samples[1:]
	}
	isSampleDue := state.NextOffset > start
	for _, sample := range history.samples {
		ageMillis := (p.Now() - sample.time).Milliseconds()
		if ageMillis > minAgeMillis {
			offset = min(sample.offset, state.NextOffset) // a restart can lower the commit index
		}
		isSampleDue = state.NextOffset > sample.offset && ageMillis >= minAgeMillis/samplesPerRetention
	}
	if isSampleDue && p.hasUnreliableTimes(g) {
		history.samples = append(history.samples, logEndSample{state.NextOffset, p.Now()})
	}
	return offset
}

// hasUnreliableTimes reports that the clocks disagree, or that the replica has a batch with an append time in the future.
func (p *Planner) hasUnreliableTimes(g *group.Group) bool {
	maxAppendTime := max(g.GetRecentAppendTime(g.GetDurableEnd()), g.GetRecentAppendTime(g.GetState().NextOffset-1))
	if p.Stores.HasOpenStore(g) {
		maxAppendTime = max(maxAppendTime, g.GetCoverage().MaxAppendTime)
	}
	return maxAppendTime > p.getMaxValidTime() || p.Peers.GetAppendTime().Sub(p.Peers.GetTimeBounds().Earliest) > maxClockSkew
}

// findElapsedLogStart is findElapsedOffset for retention.ms.
func (p *Planner) findElapsedLogStart(g *group.Group, config *controller.TopicConfig) int64 {
	if !config.Delete || config.RetentionMillis < 0 {
		return 0
	}
	return p.findElapsedOffset(g, &getState(g).logEnds, g.GetState().LogStart, config.RetentionMillis)
}

// sampleFollowerLogEnd extends the histories that decideRetention extends on a leader.
func (p *Planner) sampleFollowerLogEnd(g *group.Group) {
	if g.Config != nil && !g.IsEstablishedLeader() && p.startDecision(g) && p.hasUnreliableTimes(g) {
		p.findElapsedLogStart(g, g.Config)
		p.buildLagPolicy(g, g.Config, 0)
	}
}
