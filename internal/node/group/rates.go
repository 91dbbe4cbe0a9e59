package group

import "slices"

// minRate is the rate per second below which an idle replica's average has ended.
const minRate = 1.0 / 64

func (g *Group) sampleRates() {
	g.ByteRate.Update(g.Now(), g.GetAppliedBytes())
	g.RecordRate.Update(g.Now(), g.GetAppliedRecordCount())
}

func (g *Group) hasZeroRate() bool {
	return g.ByteRate.PerSecond == 0 && g.RecordRate.PerSecond == 0 && g.ByteRate.LastValue == g.GetAppliedBytes()
}

// SampleRates updates ByteRate and RecordRate wherever they can change.
func (t *Table) SampleRates() {
	t.active.sampleTime = t.Now()
	for _, g := range t.ListActiveGroups() {
		g.sampleRates()
	}
	t.active.ratedGroups = slices.DeleteFunc(t.active.ratedGroups, func(g *Group) bool {
		if g.activity.isIdle {
			if g.sampleRates(); g.RecordRate.PerSecond < minRate {
				g.ByteRate.PerSecond, g.RecordRate.PerSecond = 0, 0
			}
			if g.LedTerm != 0 {
				change := IdleTotals{LeaderByteRate: int64(g.ByteRate.PerSecond) - g.activity.totals.LeaderByteRate}
				g.activity.totals.Add(change, 1)
				g.getShard().activity.totals.Add(change, 1)
			}
		}
		g.activity.hasRate = g.activity.isIdle && !g.hasZeroRate()
		return !g.activity.hasRate
	})
}
