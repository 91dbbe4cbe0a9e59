package backup

import (
	"context"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// An application such as Kafka Streams calls DeleteRecords up to its committed offsets. A deletion is late if it follows
// the snapshots of the consumer offsets: the restored application would need the deleted records. A pass with a late
// deletion is repeated, while the leaders of that topic make DeleteRecords wait. The hold only makes the next pass likely
// to succeed. It may expire, or get lost with its leader, because every pass is checked.

// clockRateMarginDivisor allows for a leader's clock that is 1% faster than the command's.
const clockRateMarginDivisor = 100

// mayHaveLateDeletion reports whether DeleteRecords may have raised the snapshot's log start since c.offsetsTime.
// Retention does not count. A leader of release 0.5.0 does not tell the two apart, and is accepted.
func (c *creation) mayHaveLateDeletion(id ids.Group, taken leaderSnapshot) bool {
	elapsed := taken.receiveTime.Sub(c.offsetsTime)
	return taken.Offsets.Start > c.earlierLogStarts[id] && taken.MinDeletionAgeMillis != nil &&
		*taken.MinDeletionAgeMillis <= (elapsed+elapsed/clockRateMarginDivisor).Milliseconds()
}

// listGroupsWithLateDeletions returns all groups of the topics in which a copy has a late deletion.
func (c *creation) listGroupsWithLateDeletions(catalog *api.BackupCatalog) (groups []ids.Group) {
	hasConsumerOffsets := false
	for _, topic := range catalog.Topics {
		if topic.Name == controller.OffsetsTopic {
			hasConsumerOffsets = true
		} else if slices.ContainsFunc(topic.Groups, func(id ids.Group) bool { return c.next.Groups[id].hasLateDeletion }) {
			groups = append(groups, topic.Groups...)
		}
	}
	if !hasConsumerOffsets {
		return nil
	}
	return groups
}

// copyHeldTopics adds the topics of c.heldGroups to isIncluded, and copies them. They precede the other topics, and get more
// workers, because their hold expires.
func (c *creation) copyHeldTopics(ctx context.Context, catalog *api.BackupCatalog, isIncluded map[[16]byte]bool) error {
	for _, topic := range catalog.Topics {
		if slices.ContainsFunc(topic.Groups, func(id ids.Group) bool { return c.heldGroups[id] }) {
			isIncluded[topic.ID] = true
		}
	}
	_, err := c.copyNewGroups(ctx, catalog, isIncluded, cutWorkerCount)
	return err
}

// holdDeletions runs between two passes. It also records the log starts that precede the next consumer offsets.
func (c *creation) holdDeletions(ctx context.Context, groups map[ids.Group]bool) {
	c.earlierLogStarts = map[ids.Group]int64{}
	for id, copied := range c.next.Groups {
		c.earlierLogStarts[id] = copied.Offsets.Start
	}
	for _, batch := range c.setDeletionHolds(ctx, groups, true) {
		for index, snapshot := range batch.snapshots {
			c.earlierLogStarts[batch.groups[index].ID] = snapshot.Offsets.Start
		}
	}
}

func (c *creation) releaseDeletions(ctx context.Context, groups map[ids.Group]bool) {
	c.setDeletionHolds(context.WithoutCancel(ctx), groups, false)
}

// setDeletionHolds ignores errors, after which a batch lacks some of its snapshots.
func (c *creation) setDeletionHolds(ctx context.Context, groups map[ids.Group]bool, isHeld bool) []*snapshotBatch {
	if len(groups) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, groupViewTimeout)
	defer cancel()
	groupIDs := slices.Sorted(maps.Keys(groups))
	leaders, err := c.connectLeaders(ctx, groupIDs)
	if err != nil {
		return nil
	}
	batches := buildSnapshotBatches(leaders, groupIDs, func(ids.Group) api.SnapshotRequest { return api.SnapshotRequest{HoldsDeletions: &isHeld} })
	_ = runWorkersWithLimit(ctx, cutWorkerCount, batches, func(ctx context.Context, batch *snapshotBatch) error {
		_ = batch.takeSnapshots(ctx) // One leader's error must not cancel the requests to the others.
		return nil
	})
	return batches
}
