package catchup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

// The forms of a transfer.
const (
	formEntries  = "entries"
	formSnapshot = "snapshot"
)

const (
	// leaderPenalty multiplies the cost of a leader, whose disk and link are on its group's commit path.
	leaderPenalty = 1.25
	// loadPenalty is the share of time that each other stream of a source adds.
	loadPenalty = 0.25
	// A running transfer changes its source only to save this share of its time, and at least
	// minSwitchGainSeconds.
	minSwitchGain        = 0.5
	minSwitchGainSeconds = 0.25
)

// offer is a source's answer to a query.
type offer struct {
	Source
	start       int64
	estimate    segment.Estimate
	streamCount int64
	splitOffset int64 // 0 if there is none
}

// candidate is an offer with the receiver's measurement of its source.
type candidate struct {
	offer
	bytesPerSecond float64
}

// plan is the source and form for the rest of a gap.
type plan struct {
	source    ids.Node
	replicaID uint64
	form      string
	bytes     int64
	seconds   float64
	cost      float64
	decision  string
	// compactedEnd is the end of the source's snapshot records.
	compactedEnd int64
}

func (o offer) canServe(offset int64) bool { return o.start <= offset && offset < o.estimate.End }

// getBytesFrom interpolates the size of the offer's part from offset on.
func (o offer) getBytesFrom(offset int64) float64 {
	return float64(o.estimate.StoredBytes) * float64(o.estimate.End-offset) / float64(o.estimate.End-o.start)
}

// choosePlan returns the cheapest way to fill gap, or false if no candidate holds its start. current
// is the source of the running transfer, or ids.NoNode.
func choosePlan(gap segment.Range, candidates []candidate, current ids.Node) (plan, bool) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(c candidate) bool { return !c.canServe(gap.Start) })
	if len(candidates) == 0 {
		return plan{}, false
	}
	// What an offer lacks is priced alike for all, at the highest size per offset, so that holding
	// less never looks cheaper.
	var bytesPerOffset float64
	for _, c := range candidates {
		bytesPerOffset = max(bytesPerOffset, float64(c.estimate.StoredBytes)/float64(c.estimate.End-c.start))
	}
	plans := make([]plan, len(candidates))
	for index, c := range candidates {
		plans[index] = estimatePlan(gap, c, bytesPerOffset)
	}
	slices.SortFunc(plans, func(a, b plan) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.form, b.form), cmp.Compare(a.source, b.source))
	})
	chosen := plans[0]
	if index := slices.IndexFunc(plans, func(p plan) bool { return p.source == current }); index >= 0 {
		if gain := plans[index].cost - chosen.cost; gain < max(minSwitchGain*plans[index].cost, minSwitchGainSeconds) {
			chosen = plans[index]
		}
	}
	chosen.decision = describeDecision(chosen, plans)
	return chosen, true
}

func estimatePlan(gap segment.Range, c candidate, bytesPerOffset float64) plan {
	bytes := c.getBytesFrom(gap.Start) - c.getBytesFrom(min(gap.End, c.estimate.End)) +
		bytesPerOffset*float64(max(gap.End-c.estimate.End, 0))
	p := plan{
		source: c.Node, replicaID: c.ReplicaID, form: formEntries,
		bytes: int64(min(bytes, 1<<47)), compactedEnd: c.estimate.CompactedEnd,
	}
	if c.estimate.CompactedEnd > gap.Start {
		p.form = formSnapshot
	}
	p.seconds = bytes / c.bytesPerSecond * (1 + loadPenalty*float64(c.streamCount))
	p.cost = p.seconds
	if c.IsLeader {
		p.cost *= leaderPenalty
	}
	return p
}

func describeDecision(chosen plan, plans []plan) string {
	describePlan := func(p plan) string {
		return fmt.Sprintf("%s from node %d (%.1f MiB, %.2f s)", p.form, p.source, float64(p.bytes)/(1<<20), p.seconds)
	}
	var alternatives []string
	for _, p := range plans {
		if p.source != chosen.source {
			alternatives = append(alternatives, describePlan(p))
		}
	}
	if len(alternatives) == 0 {
		return describePlan(chosen) + ", the only offer"
	}
	return describePlan(chosen) + " over " + strings.Join(alternatives, " and ")
}
