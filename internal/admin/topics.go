package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"pacelog/internal/api"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// compactConcurrency is the number of groups that commit a compaction point at a time.
const compactConcurrency = 32

func findTopic(catalog *controller.Catalog, name string) (*controller.Topic, error) {
	if topic := catalog.Topics[name]; topic != nil {
		return topic, nil
	}
	if refusal := catalog.CheckNameIsFree(name); refusal != nil {
		return nil, refusal
	}
	return nil, newError(controller.CodeNotFound, "topic %.260q does not exist", name)
}

// labelledCatalog is a catalog for answers that say whether it is confirmed.
type labelledCatalog struct {
	*controller.Catalog
	isUnconfirmed bool
	version       controller.Version // not ahead of Catalog
}

// getNewestCatalog falls back on the local catalog, because operators need it while a majority is lost.
func (s *Service) getNewestCatalog(ctx context.Context) (labelledCatalog, error) {
	if s.hasMetadataLeader() {
		if _, err := s.getConfirmedCatalog(ctx); err == nil {
			return s.labelCatalog(ctx, false), nil
		}
	}
	_, err := s.getCatalog()
	return s.labelCatalog(ctx, true), err
}

// getPathTopic returns the topic that the request's path names.
func (s *Service) getPathTopic(request *http.Request) (labelledCatalog, *controller.Topic, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err == nil && catalog.isUnconfirmed && catalog.Topics[request.PathValue("topic")] == nil {
		_, err = s.getConfirmedCatalog(request.Context())
		catalog = s.labelCatalog(request.Context(), true)
	}
	if err != nil {
		return catalog, nil, err
	}
	topic, err := findTopic(catalog.Catalog, request.PathValue("topic"))
	return catalog, topic, err
}

func (s *Service) summarizeTopic(topic *controller.Topic) api.Topic {
	return api.Topic{
		Name: topic.Name, GroupCount: len(topic.Groups), ReplicaCount: topic.ReplicaCount, CleanupPolicy: topic.GetCleanupPolicy(),
		IsInternal: controller.IsInternalTopic(topic.Name), LeaderlessGroupCount: s.countLeaderless(topic.Groups),
	}
}

func (s *Service) listTopics(request *http.Request, _ *api.Empty) (*api.Topics, error) {
	catalog, err := s.getNewestCatalog(request.Context())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	state := s.collectState(ctx, catalog.Catalog, reportRequest{AllGroups: true, LeadersOnly: true, OmitDetails: true})
	leaders := state.getLeaderReports()
	topics := []api.Topic{}
	for _, name := range slices.Sorted(maps.Keys(catalog.Topics)) {
		if catalog.Topics[name].IsHidden() {
			continue
		}
		topic := s.summarizeTopic(catalog.Topics[name])
		topic.Rate = state.sumRates(catalog.Topics[name], leaders)
		topics = append(topics, topic)
	}
	return &api.Topics{Topics: topics, IsUnconfirmed: catalog.isUnconfirmed}, nil
}

// sumRates returns nil if the leader of one of the topic's groups is missing from leaders.
func (c *clusterState) sumRates(topic *controller.Topic, leaders map[ids.Group]*node.ReplicaReport) *api.AppendRate {
	var total api.AppendRate
	for _, group := range topic.Groups {
		if leader := leaders[group]; leader != nil {
			total.RecordsPerSecond += leader.RecordsPerSecond
			total.BytesPerSecond += leader.BytesPerSecond
		} else if c.getView(group).Leader != ids.NoNode {
			return nil
		}
	}
	return &total
}

func checkPolicyIsSet(config map[string]string) error {
	if _, isSet := config[controller.CleanupPolicySetting]; !isSet {
		return newError(controller.CodeInvalidConfig, "%s is required: delete, compact or compact,delete", controller.CleanupPolicySetting)
	}
	return nil
}

func (s *Service) createTopic(request *http.Request, body *api.CreateTopicRequest) (*api.Topic, error) {
	if err := checkPolicyIsSet(body.Config); err != nil {
		return nil, err
	}
	if body.GroupCount < 0 || body.ReplicaCount < 0 {
		return nil, newError(controller.CodeInvalid, "group count %d and replica count %d must not be negative", body.GroupCount, body.ReplicaCount)
	}
	return s.changeTopic(request, true, controller.Command{CreateTopic: &controller.CreateTopic{
		Name: request.PathValue("topic"), GroupCount: cmp.Or(body.GroupCount, -1), ReplicaCount: cmp.Or(body.ReplicaCount, -1), Config: body.Config,
	}})
}

func (s *Service) alterTopic(request *http.Request, body *api.AlterTopicRequest) (*api.Topic, error) {
	return s.changeTopic(request, body.GroupCount != 0, controller.Command{AlterTopic: &controller.AlterTopic{
		Name: request.PathValue("topic"), GroupCount: body.GroupCount, ReplicaCount: body.ReplicaCount, SetConfig: body.SetConfig, UnsetConfig: body.UnsetConfig,
		ClearsAssignments: body.ClearsAssignments,
	}})
}

func (s *Service) changeTopic(request *http.Request, addsGroups bool, command controller.Command) (*api.Topic, error) {
	catalog, err := s.execute(request.Context(), command)
	if err != nil {
		return nil, err
	}
	topic, err := findTopic(catalog, request.PathValue("topic"))
	if err != nil {
		return nil, err
	}
	if addsGroups { // a timeout shows in LeaderlessGroupCount
		s.waitUntil(request.Context(), leaderTimeout, func() bool { return s.countLeaderless(topic.Groups) == 0 })
	}
	return new(s.summarizeTopic(topic)), nil
}

func (s *Service) describeTopic(request *http.Request, _ *api.Empty) (*api.TopicDetail, error) {
	catalog, topic, err := s.getPathTopic(request)
	if err != nil {
		return nil, err
	}
	state := s.collectState(request.Context(), catalog.Catalog, reportRequest{Groups: topic.Groups, LeadersOnly: true, OmitDetails: true})
	detail := &api.TopicDetail{Topic: s.summarizeTopic(topic), ID: hex.EncodeToString(topic.ID[:]), Config: topic.DescribeConfig(), Groups: state.describeGroups(topic.Groups)}
	detail.IsUnconfirmed = catalog.isUnconfirmed
	detail.Rate = state.sumRates(topic, state.getLeaderReports())
	for _, group := range detail.Groups {
		detail.StoredBytes += group.StoredBytes
		detail.RawBytes += group.RawBytes
		if group.WholeHistorySince.After(detail.WholeHistorySince) {
			detail.WholeHistorySince = group.WholeHistorySince
		}
	}
	return detail, nil
}

type compactRequest struct {
	Group       ids.Group `json:"group"`
	RetainBytes int64     `json:"retain_bytes"`
	// IsDefault means that the compaction keeps at least the topic's setting, of which the group may have stored a newer one.
	IsDefault bool `json:"is_default,omitempty"`
	// Version refuses any other compaction once a later command has named the topic. Release 0.4.0 omits and ignores it.
	Version *controller.Version `json:"version,omitempty"`
	Access  *callAccess         `json:"access,omitempty"`
}

var compactMethod = method[compactRequest, api.Empty]{"admin.compact", transport.Control, commandTimeout}

func (s *Service) compactTopic(request *http.Request, body *api.CompactRequest) (*api.CompactResponse, error) {
	catalog, topic, err := s.getPathTopic(request)
	if err != nil {
		return nil, err
	}
	if !topic.Config.Compact {
		return nil, newError(controller.CodeConflict, "topic %q has %s=%s, so it cannot be compacted", topic.Name, controller.CleanupPolicySetting, topic.GetCleanupPolicy())
	}
	retainBytes := topic.Config.CompactionRetainBytes
	if body.RetainBytes != nil {
		retainBytes = *body.RetainBytes
	}
	if retainBytes < 0 {
		return nil, newError(controller.CodeInvalid, "retain_bytes %d must not be negative", retainBytes)
	}
	compaction := compactRequest{RetainBytes: retainBytes, IsDefault: retainBytes >= topic.Config.CompactionRetainBytes}
	// A command without an effect orders the compaction among the topic's changes, and outdates a delayed copy of it.
	command := controller.Command{AlterTopic: &controller.AlterTopic{Name: topic.Name}}
	if !compaction.IsDefault {
		if getExpectedVersion(request.Context()) == nil {
			return nil, newError(controller.CodeVersionRequired, "retain_bytes %d is below %s, so the compaction needs a version", retainBytes, controller.CompactionRetainBytesSetting)
		}
		command.HandleVersion = func(next controller.Version, _ bool) { compaction.Version = &next }
	}
	if _, err := s.execute(request.Context(), command); err != nil {
		return nil, err
	}
	workers, ctx := errgroup.WithContext(request.Context())
	workers.SetLimit(compactConcurrency)
	for _, group := range topic.Groups {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			groupCompaction := compaction
			groupCompaction.Group, groupCompaction.Access = group, s.describeAccess(ctx, topic.Name)
			if _, err := compactMethod.callLeader(ctx, s, group, groupCompaction); err != nil {
				return newError(api.CodeOutcomeUnknown, "compact group %s: %v; other groups may have been compacted", catalog.Groups[group].GetName(), err)
			}
			return nil
		})
	}
	return &api.CompactResponse{GroupCount: len(topic.Groups), RetainBytes: retainBytes}, workers.Wait()
}

func (s *Service) compactLocalGroup(ctx context.Context, request compactRequest) (*api.Empty, error) {
	if request.Version != nil { // The call may have waited in a TCP queue, or for an election.
		if _, err := s.getConfirmedCatalog(ctx); err != nil {
			return nil, err
		}
	}
	catalog := s.labelCatalog(ctx, false)
	if placement := catalog.Groups[request.Group]; placement != nil && catalog.Topics[placement.Topic] != nil {
		command := &controller.Command{Version: request.Version, AlterTopic: &controller.AlterTopic{Name: placement.Topic}}
		if refusal := catalog.CheckVersion(catalog.version, command); refusal != nil {
			return nil, refusal
		}
		if request.IsDefault {
			config := s.node.GetGroupConfig(catalog.Topics[placement.Topic], request.Group)
			request.RetainBytes = max(request.RetainBytes, config.CompactionRetainBytes)
		}
	}
	if err := s.checkAccess(request.Access); err != nil {
		return nil, err
	}
	return &api.Empty{}, awaitError(ctx, func(done func(error)) { s.node.CompactGroup(request.Group, request.RetainBytes, done) })
}
