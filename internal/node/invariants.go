package node

import (
	"errors"
	"fmt"

	"pacelog/internal/invariant"
)

// CheckInvariants compares each maintained total with its parts. It changes no state. Like VisitReplicas, it must be
// called on the loop, between two batches of tasks.
func (n *Node) CheckInvariants() error {
	if n.process.IsStopped() {
		return nil
	}
	for _, p := range n.peers.ListPeers() {
		if err := n.groups.CheckLinkInvariants(&p.Link); err != nil {
			return fmt.Errorf("peer %d: %w", p.ID, err)
		}
	}
	defer n.process.ClearCachedTime()
	groups := n.groups.ListGroups()
	closingCount := n.stores.CountClosingStores(groups)
	return errors.Join(
		invariant.CheckOrder("0 <= openStoreCount minus the stores of open replicas", 0, closingCount),
		n.peers.CheckInvariants(),
		n.rollback.CheckInvariants(),
		n.wal.CheckInvariants(),
		n.groups.CheckInvariants(n.wal.GetBaseBytes()),
		n.flusher.CheckInvariants(groups, closingCount),
		n.compactor.CheckInvariants(groups, closingCount),
		n.deferral.CheckInvariants(),
		n.activity.CheckInvariants(),
		n.catchUp.CheckInvariants(),
		n.admission.CheckInvariants(groups),
		n.appends.CheckInvariants(groups),
	)
}
