package recovery

import (
	"fmt"

	"pacelog/internal/node/group"
	"pacelog/internal/storage/segment"
)

// checkHungRanges refuses to give up offsets that g lacks only because its disk is slow. A read can stall after the plan.
func (s *Service) checkHungRanges(g *group.Group, lost []segment.Range) error {
	for _, hung := range g.GetCoverage().HungRanges {
		if overlaps := hung.Subtract(hung.Subtract(lost)); len(overlaps) > 0 {
			return fmt.Errorf("node %d holds offsets %d to %d, but a read of them has stalled; "+
				"they return when its disk responds, or when the node restarts", s.Config.ID, overlaps[0].Start, overlaps[0].End-1)
		}
	}
	return nil
}
