package flush

import (
	"cmp"
	"slices"

	"pacelog/internal/node/group"
)

// A pass over the idle replicas selects Limits.UnsyncedBytes divided by idleSelectionDivisor beyond the excess, so that it is rare.
const idleSelectionDivisor = 16

// unsyncedMemory adds up, in each tick, the committed batches that must stay in memory until a sync. The WAL's size
// does not bound them closely, because it holds entries compressed.
type unsyncedMemory struct {
	totalBytes  int64
	rebaseBytes int64
	// candidates are active, have such batches and wait for no sync. candidateBytes is their part of totalBytes, and that of
	// the idle replicas that wait for none.
	candidates     []syncCandidate
	candidateBytes int64
	// quietBytes is the part of the idle replicas, and of those that wait for the start time of an aged sync.
	quietBytes int64
}

type syncCandidate struct {
	group *group.Group
	bytes int64
	// byteSeconds is the memory that the replica has used since its last sync. Syncs at equal values are the fewest
	// that keep the total within a bound.
	byteSeconds float64
}

// GetUnsyncedBytes returns the size of the batches that only a sync can release, as of the last tick.
func (q *Flusher) GetUnsyncedBytes() int64 { return q.unsynced.totalBytes }

// CountUnsyncedBytes returns the replica's part of GetUnsyncedBytes.
func (q *Flusher) CountUnsyncedBytes(g *group.Group) int64 {
	return min(int64(g.GetRecentBytes()-g.GetOptionalBytes()), g.GetAppliedBytes()-getState(g).syncedBytes)
}

// GetRebaseBytes returns the sum of CountRebaseBytes, as of the last tick.
func (q *Flusher) GetRebaseBytes() int64 { return q.unsynced.rebaseBytes }

// CountRebaseBytes returns the least that the replica's next base costs beyond its state. It copies up to Limits.CopyBytes of
// unsynced batches. More of them need a sync, whose fixed cost is at least as high.
func (q *Flusher) CountRebaseBytes(g *group.Group) int64 {
	return min(q.CountUnsyncedBytes(g), int64(q.Limits.CopyBytes))
}

func (q *Flusher) countUnsyncedMemory(g *group.Group) {
	m := &q.unsynced
	size := q.CountUnsyncedBytes(g)
	m.totalBytes += size
	m.rebaseBytes += min(size, int64(q.Limits.CopyBytes))
	q.cache.addGroup(g, int64(g.GetRecentBytes()-g.GetOptionalBytes())-size)
	if q.addCandidate(g, size) {
		m.candidateBytes += size
	}
}

func (q *Flusher) addCandidate(g *group.Group, size int64) (isAdded bool) {
	f := getState(g)
	if isAdded = size > 0 && !f.needsSync && !f.isSyncQueued; isAdded {
		q.unsynced.candidates = append(q.unsynced.candidates, syncCandidate{g, size, float64(size) * (q.Now() - f.syncTime).Seconds()})
	}
	return isAdded
}

// addIdleCandidates acts only if there is an excess, and the idle ones hold over half of Limits.UnsyncedBytes. It returns the bytes that may stay.
func (q *Flusher) addIdleCandidates() (maxBytes int64) {
	maxBytes = q.GetUnsyncedTargetBytes()
	if idle := q.Groups.GetIdleTotals(); q.unsynced.candidateBytes <= maxBytes || idle.UnsyncedBytes-idle.SyncQueuedBytes <= maxBytes/2 {
		return maxBytes
	}
	for _, g := range q.Groups.ListGroups() {
		if g.IsIdle() {
			q.addCandidate(g, g.GetCountedTotals().UnsyncedBytes)
		}
	}
	return maxBytes - maxBytes/idleSelectionDivisor
}

// SyncForMemory follows the calls of TickFlush. It syncs replicas until the others fit Limits.UnsyncedBytes, and
// drops synced batches beyond Limits.CachedBytes.
func (q *Flusher) SyncForMemory() {
	maxBytes := q.addIdleCandidates()
	for _, candidate := range q.unsynced.selectExcess(maxBytes) {
		q.SyncEverything(candidate.group)
	}
	clear(q.unsynced.candidates)
	q.cache.trimGroups(q.ScaleLimit(q.Limits.CachedBytes))
}

// selectExcess returns the candidates without which the others take at most maxBytes.
func (m *unsyncedMemory) selectExcess(maxBytes int64) []syncCandidate {
	excess, count := m.candidateBytes-maxBytes, 0
	if excess <= 0 {
		return nil
	}
	slices.SortFunc(m.candidates, func(a, b syncCandidate) int { return cmp.Compare(b.byteSeconds, a.byteSeconds) })
	for ; excess > 0 && count < len(m.candidates); count++ {
		excess -= m.candidates[count].bytes
	}
	return m.candidates[:count]
}
