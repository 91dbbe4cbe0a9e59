package flush

import (
	"cmp"
	"slices"

	"pacelog/internal/node/group"
)

// unsyncedMemory adds up, in each tick, the committed batches that must stay in memory until a sync. The WAL's size
// does not bound them closely, because it holds entries compressed.
type unsyncedMemory struct {
	totalBytes  int64
	rebaseBytes int64
	// candidates have such batches and no sync in progress. candidateBytes is their part of totalBytes, and that of
	// the idle replicas.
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
	f, m := getState(g), &q.unsynced
	size := q.CountUnsyncedBytes(g)
	m.totalBytes += size
	m.rebaseBytes += min(size, int64(q.Limits.CopyBytes))
	q.cache.addGroup(g, int64(g.GetRecentBytes()-g.GetOptionalBytes())-size)
	if size > 0 && !f.needsSync && !f.isSyncQueued {
		m.candidates = append(m.candidates, syncCandidate{g, size, float64(size) * (q.Now() - f.syncTime).Seconds()})
		m.candidateBytes += size
	}
}

// SyncForMemory follows the calls of TickFlush. It syncs replicas until the others fit Limits.UnsyncedBytes, and
// drops synced batches beyond Limits.CachedBytes.
func (q *Flusher) SyncForMemory() {
	for _, candidate := range q.unsynced.selectExcess(q.Limits.UnsyncedBytes) {
		q.SyncEverything(candidate.group)
	}
	clear(q.unsynced.candidates)
	q.cache.trimGroups(q.Limits.CachedBytes)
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
