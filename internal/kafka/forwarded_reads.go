package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/ids"
	"pacelog/internal/kafka/coordinator"
	"pacelog/internal/node"
	"pacelog/internal/retry"
	"pacelog/internal/transport"
)

// librdkafka's admin client keeps asking a consumer group's former coordinator for as long as that node is reachable, and can
// crash on NOT_COORDINATOR. That node therefore gets the answer to a read from the coordinator. The coordinator confirms
// its term as for any client, and the forwarding node checks the client's rights.

const (
	// The payload is a byte with the API key, and a request for one consumer group in that key's version of
	// forwardedVersions. The reply is its response, or empty.
	methodReadConsumerGroup = "kafka.read-consumer-group"
	// forwardTimeout covers an election, and stays below the clients' timeouts.
	forwardTimeout       = 3 * time.Second
	forwardRetryInterval = 100 * time.Millisecond
	// maxForwardedReadCount bounds the reads that a node serves for its peers at a time.
	maxForwardedReadCount = 16
)

var forwardedVersions = map[kmsg.Key]int16{kmsg.OffsetFetch: 9, kmsg.DescribeGroups: 6, kmsg.ConsumerGroupDescribe: 1}

// Peers is the part of *node.Node that carries calls between nodes.
type Peers interface {
	HandleCalls(method string, handler node.CallHandler)
	Call(target ids.Node, lane transport.Lane, method string, payload []byte, timeout time.Duration, done func(node.CallResult))
}

func (s *Server) registerForwardedReads() {
	if s.config.Peers == nil {
		return
	}
	slots := make(chan struct{}, maxForwardedReadCount)
	s.config.Peers.HandleCalls(methodReadConsumerGroup, func(payload []byte, reply func([]byte)) {
		select {
		case slots <- struct{}{}:
			go func() {
				defer func() { <-slots }()
				reply(s.serveForwardedRead(payload))
			}()
		default:
			reply(nil)
		}
	})
}

func (s *Server) serveForwardedRead(payload []byte) []byte {
	if len(payload) == 0 || forwardedVersions[kmsg.Key(payload[0])] == 0 || s.ctx.Err() != nil {
		return nil
	}
	request := kmsg.Key(payload[0]).Request()
	if request.SetVersion(forwardedVersions[kmsg.Key(payload[0])]); request.ReadFrom(payload[1:]) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, forwardTimeout)
	defer cancel()
	response := request.ResponseKind()
	switch response := response.(type) {
	case *kmsg.OffsetFetchResponse:
		request := request.(*kmsg.OffsetFetchRequest)
		for _, group := range request.Groups {
			topics, code := s.coordinator.FetchOffsets(ctx, group, coordinator.Client{}, request.RequireStable, func(string) int16 { return 0 })
			response.Groups = append(response.Groups, kmsg.OffsetFetchResponseGroup{Topics: topics, ErrorCode: code})
		}
	case *kmsg.DescribeGroupsResponse:
		for _, groupID := range request.(*kmsg.DescribeGroupsRequest).Groups {
			response.Groups = append(response.Groups, s.coordinator.DescribeGroup(ctx, groupID))
		}
	case *kmsg.ConsumerGroupDescribeResponse:
		for _, groupID := range request.(*kmsg.ConsumerGroupDescribeRequest).Groups {
			response.Groups = append(response.Groups, s.coordinator.DescribeConsumerGroup(ctx, groupID))
		}
	}
	return response.AppendTo(nil)
}

// shouldForward takes the local coordinator's error code for a read.
func (c *call) shouldForward(code int16) bool {
	return code == kerr.NotCoordinator.Code && c.hasTrait(keepsFormerCoordinator) && c.server.config.Peers != nil
}

// forwardRead returns the coordinator's result for the one consumer group of request, or false after forwardTimeout.
func forwardRead[Response kmsg.Response, Result any](
	c *call, groupID string, request kmsg.Request, getResults func(Response) []Result, getCode func(Result) int16,
) (result Result, isAnswered bool) {
	ctx, cancel := context.WithTimeout(c.ctx, forwardTimeout)
	defer cancel()
	request.SetVersion(forwardedVersions[kmsg.Key(request.Key())])
	payload := request.AppendTo([]byte{byte(request.Key())})
	for {
		if target := c.server.coordinator.FindNode(ctx, groupID); target != ids.NoNode {
			reply, _ := node.Await(ctx, func(done func(node.CallResult)) { // an error leaves the payload empty
				c.server.config.Peers.Call(target, transport.Bulk, methodReadConsumerGroup, payload, forwardTimeout, done)
			})
			if response := request.ResponseKind().(Response); response.ReadFrom(reply.Payload) == nil {
				if results := getResults(response); len(results) == 1 && getCode(results[0]) != kerr.NotCoordinator.Code {
					return results[0], true
				}
			}
		}
		if !retry.Sleep(ctx, forwardRetryInterval) {
			return result, false
		}
	}
}

// forwardOffsetFetch returns NOT_COORDINATOR if no coordinator has answered.
func (c *call) forwardOffsetFetch(
	group kmsg.OffsetFetchRequestGroup, requiresStable bool, checkTopic coordinator.TopicCheck,
) ([]kmsg.OffsetFetchResponseGroupTopic, int16) {
	request := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{group}, RequireStable: requiresStable}
	result, isAnswered := forwardRead(c, group.Group, request,
		func(response *kmsg.OffsetFetchResponse) []kmsg.OffsetFetchResponseGroup { return response.Groups },
		func(result kmsg.OffsetFetchResponseGroup) int16 { return result.ErrorCode })
	if !isAnswered {
		return nil, kerr.NotCoordinator.Code
	}
	if group.Topics == nil {
		return slices.DeleteFunc(result.Topics, func(topic kmsg.OffsetFetchResponseGroupTopic) bool { return checkTopic(topic.Topic) != 0 }), result.ErrorCode
	}
	for _, topic := range result.Topics {
		if code := checkTopic(topic.Topic); code != 0 {
			for index, partition := range topic.Partitions {
				topic.Partitions[index] = refuseOffset(partition.Partition, code)
			}
		}
	}
	return result.Topics, result.ErrorCode
}

func (c *call) describeClassicGroup(groupID string) kmsg.DescribeGroupsResponseGroup {
	description := c.server.coordinator.DescribeGroup(c.ctx, groupID)
	if c.shouldForward(description.ErrorCode) {
		if result, isAnswered := forwardRead(c, groupID, &kmsg.DescribeGroupsRequest{Groups: []string{groupID}},
			func(response *kmsg.DescribeGroupsResponse) []kmsg.DescribeGroupsResponseGroup { return response.Groups },
			func(result kmsg.DescribeGroupsResponseGroup) int16 { return result.ErrorCode }); isAnswered {
			return result
		}
	}
	return description
}

func (c *call) describeConsumerGroup(groupID string) kmsg.ConsumerGroupDescribeResponseGroup {
	description := c.server.coordinator.DescribeConsumerGroup(c.ctx, groupID)
	if c.shouldForward(description.ErrorCode) {
		if result, isAnswered := forwardRead(c, groupID, &kmsg.ConsumerGroupDescribeRequest{Groups: []string{groupID}},
			func(response *kmsg.ConsumerGroupDescribeResponse) []kmsg.ConsumerGroupDescribeResponseGroup {
				return response.Groups
			},
			func(result kmsg.ConsumerGroupDescribeResponseGroup) int16 { return result.ErrorCode }); isAnswered {
			return result
		}
	}
	return description
}
