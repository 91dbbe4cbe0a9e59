package coordinator

import (
	"context"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// FindLogGroup returns the log group that stores a consumer group's offsets, or 0 if the offsets topic does not exist
// by the end of ctx. The first call in a cluster creates that topic.
func (c *Coordinator) FindLogGroup(ctx context.Context, groupID string) ids.Group {
	if c.node.GetCatalog().Topics[controller.OffsetsTopic] == nil {
		c.FindNode(ctx, groupID)
	}
	if topic := c.node.GetCatalog().Topics[controller.OffsetsTopic]; topic != nil {
		return chooseLogGroup(topic, groupID)
	}
	return 0
}
