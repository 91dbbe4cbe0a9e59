package coordinator

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// raiseRestoredOffsets moves fallback offsets, and those that come from a backup, up to their log starts. A backup captures
// offsets before records, so retention may have passed one whose consumer never lagged. That consumer would reset to the log end.
func (c *Coordinator) raiseRestoredOffsets(ctx context.Context, catalog *controller.Catalog, offsets map[topicPartition]committedOffset) int16 {
	restore := catalog.Restore
	var keys []topicPartition
	var groups []ids.Group
	for key, committed := range offsets {
		if committed.offset >= 0 && (committed.isFallback() || restore.HasGroup(committed.logGroup) && restore.HasTime(committed.commitMillis)) {
			keys, groups = append(keys, key), append(groups, committed.logGroup)
		}
	}
	if len(keys) == 0 {
		return 0
	}
	logStarts, err := node.Await(ctx, func(done func(map[ids.Group]int64)) { c.node.GetLogStarts(groups, done) })
	for _, key := range keys {
		committed := offsets[key]
		logStart, isKnown := logStarts[committed.logGroup]
		if err != nil || !isKnown {
			return kerr.CoordinatorLoadInProgress.Code
		}
		if committed.offset < logStart {
			committed.offset, committed.leaderEpoch = logStart, -1
			if group := catalog.Groups[committed.logGroup]; group != nil && catalog.Topics[group.Topic].Deletion != nil {
				committed.leaderEpoch = getLastEpoch(catalog.Topics[group.Topic], c.node.GetGroupView(group.ID).Term)
			}
			offsets[key] = committed
		}
	}
	return 0
}
