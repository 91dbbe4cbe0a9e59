package kafka

import (
	"cmp"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	adminapi "pacelog/internal/api"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/kafka/coordinator"
	"pacelog/internal/node/transactions"
)

// These handlers check rights; the coordinator package implements the requests.

// VisitCommittedOffsets visits, from memory, the offsets of the consumer groups that this node coordinates.
func (s *Server) VisitCommittedOffsets(visit func(consumerGroup, topic string, partition int32, offset int64)) {
	s.coordinator.VisitCommittedOffsets(visit)
}

// InspectShard describes consumer groups for the admin API; see coordinator.Coordinator.InspectShard.
func (s *Server) InspectShard(shard ids.Group, name string) (groups []adminapi.ConsumerGroupDetail, isLoaded bool) {
	return s.coordinator.InspectShard(shard, name)
}

// checkConsumerGroup returns an error code unless the user has right on the group's name.
func (c *call) checkConsumerGroup(right auth.Right, groupID string) int16 {
	return getGroupDenialCode(c.checkAccess(right, controller.ConsumerGroupResource, groupID))
}

func (c *call) getGroupClient() coordinator.Client {
	return coordinator.Client{
		ID: c.clientID, Host: "/" + c.clientAddress.Addr().String(),
		ConnectionTime: c.versions.openTime, KeepsPositionsInRejoin: c.hasTrait(keepsPositionsInRejoin),
		ValidatesFetchedEpoch: c.hasTrait(validatesFetchedEpoch), MayCommitAfterRemoval: c.hasTrait(mayCommitAfterRemoval),
	}
}

// getGroupDenialCode returns the code of a denial in a request to the coordinator, or 0 for nil.
func getGroupDenialCode(denial error) int16 {
	return getErrorCode(denial, nil, kerr.CoordinatorNotAvailable)
}

// getTopicCheck returns the check of the topics whose offsets a request uses. It needs right on the consumer group.
// As in Kafka, reading an offset needs Describe on its topic, and changing one needs Consume.
func (c *call) getTopicCheck(right auth.Right, groupID string) coordinator.TopicCheck {
	groupCode, topicRight := c.checkConsumerGroup(right, groupID), auth.Consume
	if right == auth.Describe {
		topicRight = auth.Describe
	}
	return func(topic string) int16 {
		return cmp.Or(groupCode, getGroupDenialCode(c.checkRight(topicRight, topic)))
	}
}

func (c *call) handleJoinGroup(request *kmsg.JoinGroupRequest) *kmsg.JoinGroupResponse {
	if code := c.checkConsumerGroup(auth.Consume, request.Group); code != 0 {
		return coordinator.RefuseJoin(code, request.MemberID)
	}
	if c.hasLostMembership(request.Group) {
		c.lostMembership = nil
	}
	return c.server.coordinator.JoinGroup(c.ctx, request, c.getGroupClient(), c.socket.isClosedByClient, c.requestMemory.Release)
}

func (c *call) handleSyncGroup(request *kmsg.SyncGroupRequest) *kmsg.SyncGroupResponse {
	if code := c.checkConsumerGroup(auth.Consume, request.Group); code != 0 {
		return &kmsg.SyncGroupResponse{ErrorCode: code}
	}
	return c.server.coordinator.SyncGroup(c.ctx, request, c.requestMemory.Release)
}

func (c *call) handleHeartbeat(request *kmsg.HeartbeatRequest) *kmsg.HeartbeatResponse {
	if code := c.checkConsumerGroup(auth.Consume, request.Group); code != 0 {
		return &kmsg.HeartbeatResponse{ErrorCode: code}
	}
	code := c.server.coordinator.Heartbeat(c.ctx, request)
	c.noteMemberCode(request.Group, code)
	return &kmsg.HeartbeatResponse{ErrorCode: code}
}

func (c *call) handleLeaveGroup(request *kmsg.LeaveGroupRequest) *kmsg.LeaveGroupResponse {
	if code := c.checkConsumerGroup(auth.Consume, request.Group); code != 0 {
		return &kmsg.LeaveGroupResponse{ErrorCode: code}
	}
	return c.server.coordinator.LeaveGroup(c.ctx, request)
}

func (c *call) handleOffsetCommit(request *kmsg.OffsetCommitRequest) *kmsg.OffsetCommitResponse {
	resolver := topicIDResolver{call: c}
	if c.version >= minTopicIDOffsetVersion {
		for index := range request.Topics {
			request.Topics[index].Topic = resolver.resolveID(request.Topics[index].TopicID)
		}
	}
	checkTopic := resolver.wrapTopicCheck(c.getTopicCheck(auth.Consume, request.Group))
	client := c.getGroupClient()
	if request.Generation < 0 && c.hasLostMembership(request.Group) {
		checkTopic, client.MayCommitAfterRemoval = c.refuseReusedNames(checkTopic), true
	}
	client.CommitArrival = c.getCommitArrival()
	response := c.server.coordinator.CommitOffsets(c.ctx, request, client, checkTopic)
	for _, topic := range response.Topics {
		if request.Generation >= 0 && len(topic.Partitions) > 0 {
			c.noteMemberCode(request.Group, topic.Partitions[0].ErrorCode)
		}
	}
	return response
}

func (c *call) handleTxnOffsetCommit(request *kmsg.TxnOffsetCommitRequest) *kmsg.TxnOffsetCommitResponse {
	code := c.getTransactionCode(cmp.Or(c.checkTransactionalID(auth.Produce, request.TransactionalID), transactions.CheckID(request.TransactionalID)), 0)
	resolver := topicIDResolver{call: c}
	if c.version >= minTopicIDTxnOffsetCommitVersion {
		for index := range request.Topics {
			request.Topics[index].Topic = resolver.resolveID(request.Topics[index].TopicID)
		}
	}
	checkTopic := resolver.wrapTopicCheck(c.getTopicCheck(auth.Consume, request.Group))
	response := c.server.coordinator.CommitTransactionalOffsets(c.ctx, request, func(topic string) int16 { return cmp.Or(code, checkTopic(topic)) })
	return c.adaptOffsetTimeoutCodes(response)
}

func (c *call) handleOffsetDelete(request *kmsg.OffsetDeleteRequest) *kmsg.OffsetDeleteResponse {
	if code := c.checkConsumerGroup(auth.Delete, request.Group); code != 0 {
		return &kmsg.OffsetDeleteResponse{ErrorCode: code}
	}
	return c.server.coordinator.DeleteOffsets(c.ctx, request, c.noteDeletionRead(), c.socket.isClosedByClient, c.getTopicCheck(auth.Delete, request.Group))
}

func (c *call) handleDescribeGroups(request *kmsg.DescribeGroupsRequest) *kmsg.DescribeGroupsResponse {
	response := &kmsg.DescribeGroupsResponse{}
	for _, groupID := range removeRepeats(request.Groups, func(groupID string) string { return groupID }) {
		description := kmsg.DescribeGroupsResponseGroup{Group: groupID, ErrorCode: c.checkConsumerGroup(auth.Describe, groupID)}
		if description.ErrorCode == 0 {
			description = c.describeClassicGroup(groupID)
		}
		if c.revealsHiddenTopic(&description) {
			description = kmsg.DescribeGroupsResponseGroup{Group: groupID, ErrorCode: kerr.TopicAuthorizationFailed.Code, ErrorMessage: new(hiddenTopicMessage)}
		}
		if c.version >= 6 && description.State == "Dead" {
			description.ErrorCode, description.ErrorMessage = kerr.GroupIDNotFound.Code, new("the consumer group does not exist")
		}
		description.AuthorizedOperations = operationsNotRequested
		if request.IncludeAuthorizedOperations && description.ErrorCode == 0 {
			description.AuthorizedOperations = c.getOperations(controller.ConsumerGroupResource, groupID)
		}
		response.Groups = append(response.Groups, description)
	}
	return response
}

func (c *call) handleListGroups(request *kmsg.ListGroupsRequest) *kmsg.ListGroupsResponse {
	matches := func(filter []string, value string) bool {
		return len(filter) == 0 || slices.ContainsFunc(filter, func(name string) bool { return strings.EqualFold(name, value) })
	}
	groups, code := c.server.coordinator.ListGroups(c.ctx)
	return &kmsg.ListGroupsResponse{ErrorCode: code, Groups: slices.DeleteFunc(groups, func(group kmsg.ListGroupsResponseGroup) bool {
		return !c.principal.IsListed(controller.ConsumerGroupResource, group.Group) ||
			!matches(request.StatesFilter, group.GroupState) || !matches(request.TypesFilter, group.GroupType)
	})}
}

func (c *call) handleDeleteGroups(request *kmsg.DeleteGroupsRequest) *kmsg.DeleteGroupsResponse {
	response, readTime := &kmsg.DeleteGroupsResponse{}, c.noteDeletionRead()
	for _, groupID := range request.Groups {
		code := c.checkConsumerGroup(auth.Delete, groupID)
		if code == 0 {
			code = c.server.coordinator.DeleteGroup(c.ctx, groupID, readTime, c.socket.isClosedByClient, c.getTopicCheck(auth.Delete, groupID))
		}
		response.Groups = append(response.Groups, kmsg.DeleteGroupsResponseGroup{Group: groupID, ErrorCode: code})
	}
	return response
}

// removeRepeats keeps the first item of each key, so that a small request cannot ask for a huge response.
func removeRepeats[Item any, Key comparable](items []Item, getKey func(Item) Key) []Item {
	isListed := map[Key]bool{}
	return slices.DeleteFunc(items, func(item Item) bool {
		key := getKey(item)
		isRepeat := isListed[key]
		isListed[key] = true
		return isRepeat
	})
}
