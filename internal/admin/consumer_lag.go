package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/transport"
)

// lagRequest asks a coordinator about some groups of the offsets topic.
type lagRequest struct {
	Shards []ids.Group `json:"shards"`
	// Name selects one consumer group, with its members and partitions. Without it, all are summarized.
	Name string `json:"name,omitempty"`
}

type lagResponse struct {
	Groups           []api.ConsumerGroupDetail `json:"groups"`
	LoadedShardCount int                       `json:"loaded_shard_count"`
}

type logEnds map[ids.Group]int64

var (
	// lagMethod calls logEndsMethod, so it has the longer timeout.
	lagMethod     = method[lagRequest, lagResponse]{"admin.consumer-lag", transport.Bulk, reportTimeout}
	logEndsMethod = method[[]ids.Group, logEnds]{"admin.log-ends", transport.Bulk, reportTimeout / 2}
)

func (s *Service) listConsumerGroups(request *http.Request, _ *api.Empty) (*api.ConsumerGroups, error) {
	details, isComplete, err := s.collectConsumerGroups(request.Context(), "")
	return &api.ConsumerGroups{ConsumerGroups: summarizeConsumerGroups(details), IsIncomplete: !isComplete}, err
}

func (s *Service) describeConsumerGroup(request *http.Request, _ *api.Empty) (*api.ConsumerGroupDetail, error) {
	name := request.URL.Query().Get("name")
	if name == "" {
		return nil, newError(controller.CodeInvalid, "the consumer group's name must not be empty")
	}
	switch details, isComplete, err := s.collectConsumerGroups(request.Context(), name); {
	case err != nil:
		return nil, err
	case len(details) > 0:
		return &details[0], nil
	case isComplete:
		return nil, newError(controller.CodeNotFound, "consumer group %.260q does not exist", name)
	default:
		return nil, newError(api.CodeUnavailable, "consumer group %.260q was not found, but not every coordinator answered", name)
	}
}

// ListLocalConsumerGroups returns the consumer groups that this node coordinates, or none before the upgrade is
// finalized.
func (s *Service) ListLocalConsumerGroups(ctx context.Context) []api.ConsumerGroup {
	shards, err := s.getOffsetShards()
	if err != nil {
		return nil
	}
	return summarizeConsumerGroups(s.measureLag(ctx, lagRequest{Shards: shards}).Groups)
}

func summarizeConsumerGroups(details []api.ConsumerGroupDetail) []api.ConsumerGroup {
	groups := make([]api.ConsumerGroup, len(details))
	for index := range details {
		groups[index] = details[index].ConsumerGroup
	}
	slices.SortFunc(groups, func(a, b api.ConsumerGroup) int { return cmp.Compare(a.Name, b.Name) })
	return groups
}

// getOffsetShards returns the groups of the offsets topic, or an error if lag cannot be measured.
func (s *Service) getOffsetShards() ([]ids.Group, error) {
	catalog, err := s.getCatalog()
	if err != nil {
		return nil, err
	}
	if topic := catalog.Topics[controller.OffsetsTopic]; topic != nil {
		return topic.Groups, nil
	}
	return nil, nil
}

func (s *Service) collectConsumerGroups(ctx context.Context, name string) (details []api.ConsumerGroupDetail, isComplete bool, err error) {
	shards, err := s.getOffsetShards()
	if err != nil {
		return nil, false, err
	}
	requests := map[ids.Node]lagRequest{}
	for leader, ledShards := range s.splitByLeader(shards) {
		requests[leader] = lagRequest{Shards: ledShards, Name: name}
	}
	loadedShardCount := 0
	for _, response := range lagMethod.callEach(ctx, s, requests) {
		details = append(details, response.Groups...)
		loadedShardCount += response.LoadedShardCount
	}
	return details, loadedShardCount == len(shards), nil
}

// splitByLeader omits the groups that have no leader.
func (s *Service) splitByLeader(groups []ids.Group) map[ids.Node][]ids.Group {
	groupsByLeader := map[ids.Node][]ids.Group{}
	for _, group := range groups {
		if leader := s.node.GetGroupView(group).Leader; leader != ids.NoNode {
			groupsByLeader[leader] = append(groupsByLeader[leader], group)
		}
	}
	return groupsByLeader
}

func (s *Service) getLocalLag(ctx context.Context, request lagRequest) (*lagResponse, error) {
	return s.measureLag(ctx, request), nil
}

// measureLag reads the committed offsets before the log ends, so that the delay between them cannot hide lag.
func (s *Service) measureLag(ctx context.Context, request lagRequest) *lagResponse {
	response := &lagResponse{}
	if s.offsets == nil {
		return response
	}
	for _, shard := range request.Shards {
		if groups, isLoaded := s.offsets.InspectShard(shard, request.Name); isLoaded {
			response.Groups = append(response.Groups, groups...)
			response.LoadedShardCount++
		}
	}
	isConsumed := map[ids.Group]bool{}
	for _, group := range response.Groups {
		for _, partition := range group.Partitions {
			isConsumed[partition.Group] = true
		}
	}
	ends := logEnds{}
	for _, part := range logEndsMethod.callEach(ctx, s, s.splitByLeader(slices.Collect(maps.Keys(isConsumed)))) {
		maps.Copy(ends, *part)
	}
	for index := range response.Groups {
		group := &response.Groups[index]
		setLag(group, ends)
		if request.Name == "" {
			group.Members, group.Partitions = nil, nil
		}
	}
	return response
}

func (s *Service) getLocalLogEnds(ctx context.Context, groups []ids.Group) (*logEnds, error) {
	report, err := s.getLocalReport(ctx, reportRequest{Groups: groups, LeadersOnly: true})
	if err != nil {
		return nil, err
	}
	ends := logEnds{}
	for _, replica := range report.Replicas {
		ends[replica.Group] = replica.Position.LogEnd
	}
	return &ends, nil
}

// setLag sets the lag of group, of its topics and of its partitions, which must be sorted by topic.
func setLag(group *api.ConsumerGroupDetail, ends logEnds) {
	group.Topics = []api.TopicLag{}
	for index := range group.Partitions {
		partition := &group.Partitions[index]
		if end, isReported := ends[partition.Group]; isReported {
			partition.LogEnd = &end
		}
		if partition.CommittedOffset == nil {
			continue
		}
		if count := len(group.Topics); count == 0 || group.Topics[count-1].Topic != partition.Topic {
			group.Topics = append(group.Topics, api.TopicLag{Topic: partition.Topic})
		}
		topic := &group.Topics[len(group.Topics)-1]
		if partition.LogEnd == nil {
			topic.UnreportedPartitionCount++
			group.UnreportedPartitionCount++
			continue
		}
		lag := max(0, *partition.LogEnd-*partition.CommittedOffset)
		partition.Lag = &lag
		topic.OffsetCount += lag
		group.OffsetCount += lag
	}
}
