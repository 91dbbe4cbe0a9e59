package rollback

import (
	"fmt"
	"slices"
)

// CheckInvariants requires that the next WAL write saves every sequence that has changed.
func (d *Detector) CheckInvariants() error {
	for _, p := range d.Peers.ListPeers() {
		if d.hasUnsavedPosition(p) && !slices.Contains(d.advancedPeers, p) {
			return fmt.Errorf("peer %d has an unsaved sequence, but is missing from advancedPeers", p.ID)
		}
	}
	return nil
}
