package deferral

import (
	"fmt"
	"slices"
)

// CheckInvariants requires that each retained file has one owner, and each store one rewrite.
func (m *Manager) CheckInvariants() error {
	locator := m.WAL.GetLocator()
	for _, number := range locator.GetFiles().Numbers {
		if _, isReleased := slices.BinarySearch(m.releasedFiles, number); isReleased || slices.Contains(m.unusedFiles, number) {
			return fmt.Errorf("WAL file %d is released, and can still get references", number)
		}
	}
	for _, current := range m.jobs {
		if g := current.group; !m.IsMaterializing(g) || m.Compactor.IsRewriting(g) {
			return fmt.Errorf("the materialization of group %d does not exclude a compaction pass", g.ID)
		}
	}
	if len(m.jobs) > 0 && m.stepCount == 0 {
		return fmt.Errorf("%d materializations have no step in progress", len(m.jobs))
	}
	return nil
}
