package retention

import (
	"time"

	"pacelog/internal/node/group"
)

// Two clocks that disagree cannot show which is right, but a record is at least as old as the time for which the leader
// has known it, by the monotonic clock.

// samplesPerRetention bounds by how much findElapsedOffset is late, as a fraction of minAgeMillis.
const samplesPerRetention = 64

type logEndSample struct {
	offset int64
	time   time.Duration
}

// logEndHistory covers one term, because a recovery can reuse offsets.
type logEndHistory struct {
	term    uint64
	samples []logEndSample // oldest first
}

// findElapsedOffset returns an offset below which every record has been committed for over minAgeMillis, or 0 if it
// knows none above start. It samples the log end only while the clocks disagree. Each age needs its own history.
func (p *Planner) findElapsedOffset(g *group.Group, history *logEndHistory, start, minAgeMillis int64) (offset int64) {
	state := g.GetState()
	if history.term != g.GetTerm() {
		*history = logEndHistory{term: g.GetTerm()}
	}
	for len(history.samples) > 2*samplesPerRetention || len(history.samples) > 0 && history.samples[0].offset <= start {
		history.samples = history.samples[1:]
	}
	isSampleDue := state.NextOffset > start
	for _, sample := range history.samples {
		ageMillis := (p.Now() - sample.time).Milliseconds()
		if ageMillis > minAgeMillis {
			offset = sample.offset
		}
		isSampleDue = state.NextOffset > sample.offset && ageMillis >= minAgeMillis/samplesPerRetention
	}
	if isSampleDue && p.Peers.GetAppendTime().Sub(p.Peers.GetTimeBounds().Earliest) > maxClockSkew {
		history.samples = append(history.samples, logEndSample{state.NextOffset, p.Now()})
	}
	return offset
}
