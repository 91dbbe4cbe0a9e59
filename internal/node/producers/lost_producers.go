package producers

import (
	"cmp"
	"fmt"

	"pacelog/internal/ids"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/replica"
)

// Donor is another copy of a group, from which a recovery takes the producer sequences, retention offsets and
// settings that the recovered replica's WAL has lost.
type Donor struct {
	Node    ids.Node `json:"node"`
	StoreID uint64   `json:"store_id,string"`
	// IsDiverged means that the copy may number other evictions alike, so its producer files are not used.
	IsDiverged bool `json:"is_diverged,omitempty"`
	// KeptEnd is replica.StateRequest.KeptEnd. It is 0 unless this copy or the source has lost entries.
	KeptEnd int64 `json:"kept_end,omitempty"`
}

// CollectProducers copies from donors the evicted producers that a replica being recovered lacks.
func (m *Manager) CollectProducers(g *group.Group, donors []Donor, states []replica.SharedState, done func(error)) {
	state := getState(g)
	store := g.GetProducerStore()
	if g.IsClosed || !g.RequireSharedEvictions(states) {
		done(nil)
		return
	}
	state.producerHost.donors, state.producerHost.lastErr = donors, nil
	store.RetrySources()
	if len(donors) > 0 { // their files may be deleted next
		store.StartFullVerification()
		g.Activate()
	}
	var err error
	m.WaitUntil(func() bool {
		switch m.tickProducerStore(g); {
		case g.IsClosed || m.IsStopped():
			err = nodeerr.ErrUnavailable
		case store.HasGaps() && state.producerHost.lastErr != nil:
			err = fmt.Errorf("collect the producer state: %w", state.producerHost.lastErr)
		}
		isVerifying := store.IsVerifyingAll() && state.producerHost.lastErr == nil
		return err != nil || !isVerifying && store.HasTriedSources()
	}, func() {
		state.producerHost.donors = nil
		if err == nil && store.HasGaps() {
			m.Logger.Warn("no reachable node holds part of the producer state",
				"group", g.ID, "evictions", store.GetGaps())
		}
		if m.Groups.FindGroup(g.ID) == g {
			done(err)
			return
		}
		store.Close() // The directory of a quarantined copy is moved next.
		m.WaitUntil(func() bool { return !m.Stores.IsStoreInUse(g) }, func() { done(err) })
	})
}

// RepairProducers closes the gaps of a leader's producer store, as repairGaps does for its records.
func (m *Manager) RepairProducers(g *group.Group, donors []Donor, done func(error)) {
	store := g.GetProducerStore()
	m.CollectProducers(g, donors, nil, func(err error) {
		switch {
		case err != nil || !store.HasGaps():
			done(err)
		case g.IsClosed || !g.CanPropose():
			done(nodeerr.ErrNotLeader)
		default:
			g.AbandonProducers(m.Now()+group.ControlEntryTimeout, func(err error) {
				if err != nil || m.Groups.FindGroup(g.ID) != g {
					done(cmp.Or(err, nodeerr.ErrUnavailable))
					return
				}
				g.SaveBase()
				m.WAL.AfterSync(func() { done(nil) })
			})
		}
	})
}

// DescribeLostProducers returns at most one sentence.
func (m *Manager) DescribeLostProducers() []string {
	for _, g := range m.Groups.ListActiveGroups() {
		if store := g.GetProducerStore(); g.LedTerm != 0 && g.Placement != nil && store.HasGaps() &&
			store.HasTriedSources() {
			return []string{fmt.Sprintf("group %s refuses idle producers because no reachable replica holds their state; "+
				"start its other replicas, or run `pacelog group recover %[1]s`", g.Placement.GetName())}
		}
	}
	return nil
}
