package node

import (
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// GetPredecessorEndTime implements replica.Host. An earlier group of the same name ended when its topic was
// deleted, or when a recovery of the metadata group forgot it.
func (g *group) GetPredecessorEndTime() (endTime int64) {
	if g.placement != nil {
		endTime = g.node.catalog.Load().GetNameReleaseTime(g.placement.Topic)
	}
	if metadata := g.node.groups[ids.MetadataGroup]; metadata != nil && controller.IsCreatedAfterRecovery(g.id) {
		endTime = max(endTime, metadata.GetState().LastRecovery.Time)
	}
	return endTime
}
