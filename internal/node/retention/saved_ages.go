package retention

import (
	"slices"
	"time"

	"pacelog/internal/controller"
	"pacelog/internal/node/group"
	"pacelog/internal/raft"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
	"pacelog/internal/storage/vfs"
	"pacelog/internal/wire"
)

// The next process continues from the saved ages of the samples. It does not count the time between the two, because only
// the wall clock could tell that, so nothing is ever deleted early.

const (
	// A restart loses at most a period divided by savesPerPeriod, within the bounds of the interval.
	savesPerPeriod     = 32
	minAgeSaveInterval = time.Second
	maxAgeSaveInterval = 10 * time.Minute
	// ageSavePause follows each save of the node, because clocks that disagree affect all of its replicas.
	ageSavePause = 100 * time.Millisecond
)

func (s *groupState) listHistories() []*logEndHistory {
	return []*logEndHistory{&s.logEnds, &s.lagLogEnds.protected, &s.lagLogEnds.due, &s.lagLogEnds.covered}
}

func (s *groupState) hasSamples() bool {
	return slices.ContainsFunc(s.listHistories(), func(history *logEndHistory) bool { return len(history.samples) > 0 })
}

// encodeAges takes the generation of the offsets, which a recovery reuses.
func (s *groupState) encodeAges(generation uint64, now time.Duration) []byte {
	var w wire.Writer
	w.PutUint(generation)
	for _, history := range s.listHistories() {
		w.PutCount(len(history.samples))
		for _, sample := range history.samples {
			w.PutInt(sample.offset)
			w.PutInt((now - sample.time).Milliseconds())
		}
	}
	return w.Buffer
}

// loadAges puts the result of encodeAges before the samples that this process has taken.
func (s *groupState) loadAges(encoded []byte, generation uint64, now time.Duration) {
	r := wire.Reader{Buffer: encoded}
	if r.GetUint() != generation {
		return
	}
	for _, history := range s.listHistories() {
		saved := make([]logEndSample, r.GetCount())
		for index := range saved {
			saved[index] = logEndSample{r.GetInt(), now - time.Duration(r.GetInt())*time.Millisecond}
		}
		if r.Err == nil && len(saved) > 0 {
			savedEnd := saved[len(saved)-1].offset
			history.samples = append(saved, slices.DeleteFunc(history.samples, func(sample logEndSample) bool { return sample.offset <= savedEnd })...)
		}
	}
}

func getAgeSaveInterval(config *controller.TopicConfig) time.Duration {
	intervalMillis := maxAgeSaveInterval.Milliseconds()
	for _, periodMillis := range []int64{config.RetentionMillis, config.MinCompactionLagMillis, config.MaxCompactionLagMillis} {
		if periodMillis > 0 {
			intervalMillis = min(intervalMillis, periodMillis/savesPerPeriod)
		}
	}
	return max(time.Duration(intervalMillis)*time.Millisecond, minAgeSaveInterval)
}

// persistAges loads the ages once the store is open, and saves them while the append times are unreliable.
func (p *Planner) persistAges(g *group.Group) {
	local := getState(g)
	if local.hasLoadedAges && !local.hasSamples() || g.Config == nil || !p.Stores.HasOpenStore(g) {
		local.ageSaveTime = 0
		return
	}
	generation := raft.GetGeneration(g.GetTerm())
	if !local.hasLoadedAges {
		local.hasLoadedAges = true
		local.loadAges(p.Stores.GetStore(g).TakeLogEndAges(), generation, p.Now())
	}
	if local.ageSaveTime == 0 {
		local.ageSaveTime = p.Now() + getAgeSaveInterval(g.Config)
	}
	if p.Now() < max(local.ageSaveTime, p.ageSaveTime) || !p.hasUnreliableTimes(g) {
		return
	}
	local.ageSaveTime, p.ageSaveTime = 0, raft.NoDeadline
	content := local.encodeAges(generation, p.Now())
	p.Stores.RunStoreJob(g, iosched.Deletion, vfs.Alignment, func(store *segment.Store) (vfs.Usage, error) {
		return store.SaveLogEndAges(content), nil
	}, func(error) { p.ageSaveTime = p.Now() + ageSavePause })
}
