package status

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/node/group"
)

const (
	storeCheckInterval = 5 * time.Second
	// maxStoreOpenDelay exceeds the usual wait of an open in the I/O scheduler.
	maxStoreOpenDelay = 30 * time.Second
	// Damage is recurring if minDamageCheckCount checks within damagePeriod have found more of it.
	damagePeriod        = 2 * time.Minute
	minDamageCheckCount = 8
)

// storeCheck finds the faults of stores that no error reports for longer than a repair takes.
type storeCheck struct {
	unopenedSince map[*group.Group]time.Duration
	damageCount   int64
	damageTimes   []time.Duration
	problems      []string
}

func (r *Reporter) checkStores() {
	check, now := &r.storeCheck, r.Now()
	check.problems = nil
	unopenedSince := map[*group.Group]time.Duration{}
	var overdue []*group.Group
	for _, g := range r.Groups.ListActiveGroups() {
		if r.Stores.HasOpenStore(g) || g.Placement == nil {
			continue
		}
		since, isKnown := check.unopenedSince[g]
		if !isKnown {
			since = now
		}
		if unopenedSince[g] = since; now-since >= maxStoreOpenDelay {
			overdue = append(overdue, g)
		}
	}
	if check.unopenedSince = unopenedSince; len(overdue) > 0 {
		check.problems = append(check.problems, fmt.Sprintf("the segments of %s have not opened within %s (such replicas: %d); check the disk",
			overdue[0].Placement.GetName(), maxStoreOpenDelay, len(overdue)))
	}

	check.damageTimes = slices.DeleteFunc(check.damageTimes, func(damageTime time.Duration) bool { return now-damageTime > damagePeriod })
	if count := r.Counters.DamagedRangeCount; count != check.damageCount {
		check.damageCount, check.damageTimes = count, append(check.damageTimes, now)
	}
	if len(check.damageTimes) >= minDamageCheckCount {
		check.problems = append(check.problems, "segments keep turning out damaged or unreadable, and are fetched again each time; replace the disk")
	}
}
