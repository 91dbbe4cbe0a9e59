package peers

import (
	"fmt"
	"slices"

	"pacelog/internal/invariant"
)

// CheckInvariants compares the lists that replace scans of all peers with such a scan.
func (t *Table) CheckInvariants() error {
	liveCount := 0
	for _, p := range t.peerList {
		if !p.Link.IsAlive {
			continue
		}
		liveCount++
		needsTicks := !p.isSparse() || p.SharesGroup || p.probe.isOpen || p.probe.dueTime != 0
		if needsTicks && !slices.Contains(t.activePeers, p) {
			return fmt.Errorf("peer %d is missing from activePeers", p.ID)
		}
	}
	return invariant.CheckTotal("livePeerCount", t.livePeerCount, liveCount)
}
