package flush

import "pacelog/internal/node/group"

// NeedsScheduling reports whether newly committed batches give ScheduleFlush something to do. The replica's shard may
// call it.
func (q *Flusher) NeedsScheduling(g *group.Group) bool {
	return !getState(g).isQueued && q.hasWriteToEncode(g)
}
