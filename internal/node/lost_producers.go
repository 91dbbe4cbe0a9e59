package node

import (
	"cmp"
	"fmt"

	"pacelog/internal/replica"
)

// collectProducers copies from donors the evicted producers that a replica being recovered lacks.
func (g *group) collectProducers(donors []Donor, states []replica.SharedState, done func(error)) {
	n, store := g.node, g.GetProducerStore()
	if g.isClosed || !g.RequireSharedEvictions(states) {
		done(nil)
		return
	}
	g.producerHost.donors, g.producerHost.lastErr = donors, nil
	store.RetrySources()
	var err error
	n.waitUntil(func() bool {
		switch g.tickProducerStore(); {
		case g.isClosed || n.isStopped:
			err = ErrUnavailable
		case store.HasGaps() && g.producerHost.lastErr != nil:
			err = fmt.Errorf("collect the producer state: %w", g.producerHost.lastErr)
		}
		return err != nil || store.HasTriedSources()
	}, func() {
		if g.producerHost.donors = nil; err == nil && store.HasGaps() {
			n.logger.Warn("no reachable node holds part of the producer state", "group", g.id, "evictions", store.GetGaps())
		}
		if n.groups[g.id] == g {
			done(err)
			return
		}
		store.Close() // The directory of a quarantined copy is moved next.
		n.waitUntil(func() bool { return g.storeUseCount == 0 }, func() { done(err) })
	})
}

// repairProducers closes the gaps of a leader's producer store, as repairGaps does for its records.
func (g *group) repairProducers(donors []Donor, done func(error)) {
	n, store := g.node, g.GetProducerStore()
	g.collectProducers(donors, nil, func(err error) {
		switch {
		case err != nil || !store.HasGaps():
			done(err)
		case g.isClosed || !g.CanPropose():
			done(ErrNotLeader)
		default:
			g.AbandonProducers(n.now()+controlEntryTimeout, func(err error) {
				if err != nil || n.groups[g.id] != g {
					done(cmp.Or(err, ErrUnavailable))
					return
				}
				g.saveBase()
				n.afterSync(func() { done(nil) })
			})
		}
	})
}

// describeLostProducers returns at most one sentence.
func (n *Node) describeLostProducers() []string {
	for _, g := range n.groupList {
		if store := g.GetProducerStore(); g.ledTerm != 0 && g.placement != nil && store.HasGaps() && store.HasTriedSources() {
			return []string{fmt.Sprintf("group %s refuses idle producers because no reachable replica holds their state; "+
				"start its other replicas, or run `pacelog group recover %[1]s`", g.placement.GetName())}
		}
	}
	return nil
}
