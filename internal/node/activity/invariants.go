package activity

import (
	"errors"
	"fmt"

	"pacelog/internal/node/group"
	"pacelog/internal/node/peers"
	"pacelog/internal/quiescence"
)

// CheckInvariants scans all replicas after each tick: an idle one must have no work, and unchanged totals.
func (s *Scheduler) CheckInvariants() error {
	if s.Loop.Now() != s.visitTime || s.getConditions() != s.conditions {
		return nil // the next tick activates the replicas whose deadlines have passed
	}
	for _, p := range s.Peers.ListPeers() {
		if getLinkIdentity(p) != peerKey.Get(p.Attachments).identity {
			return nil
		}
	}
	var totals group.IdleTotals
	for _, g := range s.Groups.ListGroups() {
		if !g.IsIdle() {
			continue
		}
		totals.Add(s.computeTotals(g), 1)
		deadline, source := s.getDeadline(g)
		if g.GetTickDeadline() < deadline {
			deadline, source = g.GetTickDeadline(), g.Replica
		}
		if deadline < s.Now() && !g.HasQueuedActivation() {
			return fmt.Errorf("group %d is idle, but %T has had work for it since %v", g.ID, source, deadline)
		}
		if counted := g.GetCountedTotals(); counted != s.computeTotals(g) {
			return fmt.Errorf("group %d is idle with the totals %+v, but now has %+v", g.ID, counted, s.computeTotals(g))
		}
	}
	if totals != s.Groups.GetIdleTotals() {
		return fmt.Errorf("the idle totals are %+v, but their parts add up to %+v", s.Groups.GetIdleTotals(), totals)
	}
	for _, p := range s.Peers.ListActivePeers() {
		if err := errors.Join(s.checkSet(p, &p.Link.LedGroups), s.checkSet(p, &p.Link.FollowedGroups)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scheduler) checkSet(p *peers.Peer, set *quiescence.Set) error {
	var expected quiescence.Digests
	for _, g := range s.Groups.ListGroups() {
		g.AddQuiescentDigests(&expected, set)
	}
	if mismatches := expected.Compare(new(set.GetDigests())); mismatches != 0 {
		return fmt.Errorf("peer %d: the buckets %b of a quiescent set differ from its replicas", p.ID, mismatches)
	}
	return nil
}
