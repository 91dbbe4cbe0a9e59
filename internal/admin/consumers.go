package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

const (
	// retentionWarningFraction is the part of a group's whole history that a consumer may lag without a warning.
	retentionWarningFraction = 0.8
	// maxConsumerWarnings bounds the consumer groups that one status names.
	maxConsumerWarnings = 20
)

// committedOffsets maps a consumer group to its offset in each log group.
type committedOffsets map[string]map[ids.Group]int64

var offsetsMethod = method[api.Empty, committedOffsets]{"admin.offsets", transport.Bulk, reportTimeout}

func (s *Service) getLocalOffsets(context.Context, api.Empty) (*committedOffsets, error) {
	offsets := committedOffsets{}
	if s.offsets == nil {
		return &offsets, nil
	}
	catalog := s.node.GetCatalog()
	s.offsets.VisitCommittedOffsets(func(consumerGroup, topicName string, partition int32, offset int64) {
		if topic := catalog.Topics[topicName]; topic != nil && partition >= 0 && int(partition) < len(topic.Groups) && offset >= 0 {
			if offsets[consumerGroup] == nil {
				offsets[consumerGroup] = map[ids.Group]int64{}
			}
			offsets[consumerGroup][topic.Groups[partition]] = offset
		}
	})
	return &offsets, nil
}

// collectConsumerWarnings asks the coordinators for their offsets, and then the leaders for their positions.
func (s *Service) collectConsumerWarnings(ctx context.Context, catalog *controller.Catalog) []api.Problem {
	var coordinators []ids.Node
	if topic := catalog.Topics[controller.OffsetsTopic]; topic != nil {
		for _, group := range topic.Groups {
			if leader := s.node.GetGroupView(group).Leader; leader != ids.NoNode {
				coordinators = append(coordinators, leader)
			}
		}
	}
	offsets := committedOffsets{}
	for _, part := range offsetsMethod.callAll(ctx, s, sortNodes(coordinators), api.Empty{}) {
		maps.Copy(offsets, *part)
	}
	if len(offsets) == 0 {
		return []api.Problem{}
	}
	return s.collectState(ctx, catalog, reportRequest{AllGroups: true, LeadersOnly: true, OmitDetails: true}).findLateConsumers(offsets)
}

func (c *clusterState) findLateConsumers(offsets committedOffsets) []api.Problem {
	leaders := c.getLeaderReports()
	warnings := []api.Problem{}
	for _, consumerGroup := range slices.Sorted(maps.Keys(offsets)) {
		var passed, late []string
		for _, id := range slices.Sorted(maps.Keys(offsets[consumerGroup])) {
			group, leader, offset := c.catalog.Groups[id], leaders[id], offsets[consumerGroup][id]
			switch {
			case group == nil || leader == nil:
			case offset < max(leader.Position.LogStart, leader.Position.CompactionPoint):
				passed = append(passed, group.GetName())
			case c.isNearLimit(c.catalog.Topics[group.Topic].Config, leader, offset):
				late = append(late, group.GetName())
			}
		}
		addWarning := func(tense string, names []string) {
			if len(names) > 0 && len(warnings) < maxConsumerWarnings {
				warnings = append(warnings, api.Problem{Kind: api.ProblemConsumerBehind, GroupCount: len(names), Groups: limitGroups(names), Message: fmt.Sprintf(
					"compaction or retention %s consumer group %.200q in %s", tense, consumerGroup, formatGroups(names))})
			}
		}
		addWarning("has passed", passed)
		addWarning("is about to pass", late)
	}
	return warnings
}

// isNearLimit estimates a consumer's lag in bytes and time, as if records were equal and evenly spaced,
// and compares it with the topic's limits.
func (c *clusterState) isNearLimit(config controller.TopicConfig, leader *node.ReplicaReport, offset int64) bool {
	position := leader.Position
	if offset >= position.LogEnd {
		return false
	}
	lagFraction := float64(position.LogEnd-offset) / float64(position.LogEnd-max(position.LogStart, position.CompactionPoint))
	isNear := func(total, limit int64) bool {
		return limit >= 0 && lagFraction*float64(total) > retentionWarningFraction*float64(limit)
	}
	return config.Compact && isNear(leader.UncompactedBytes, config.CompactionRetainBytes) ||
		config.Delete && isNear(leader.RawBytes, config.RetentionBytes) ||
		config.Delete && leader.WholeHistoryTime > 0 && isNear(c.now.UnixMilli()-leader.WholeHistoryTime, config.RetentionMillis)
}
