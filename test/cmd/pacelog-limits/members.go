package main

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/kafka/kafkatest"
	"pacelog/internal/retry"
)

const (
	groupName            = "members"
	memberPartitionCount = 1000
	heartbeatInterval    = 3 * time.Second
	sessionTimeoutMillis = 45_000
)

// coordinatorCache shares one lookup among all members.
type coordinatorCache struct {
	client      *kafkaClient
	mutex       sync.Mutex
	address     string
	err         error
	fetchedTime time.Time
}

func (c *coordinatorCache) getAddress(ctx context.Context) (string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.fetchedTime) >= pollInterval {
		var response *kmsg.FindCoordinatorResponse
		if response, c.err = (&kmsg.FindCoordinatorRequest{CoordinatorKeys: []string{groupName}}).RequestWith(ctx, c.client); c.err == nil {
			found := response.Coordinators[0]
			c.address, c.err = net.JoinHostPort(found.Host, strconv.Itoa(int(found.Port))), getKafkaError(found.ErrorCode, found.ErrorMessage)
		}
		c.fetchedTime = time.Now()
	}
	return c.address, c.err
}

// prepareGroupCoordinators creates the workload's topic, and the coordinators' with a first request.
func (s *step) prepareGroupCoordinators(ctx context.Context, partitionCount int) (*coordinatorCache, error) {
	if err := s.createTopic(ctx, workloadTopic, partitionCount); err != nil {
		return nil, err
	}
	cache := &coordinatorCache{client: s.kafka}
	return cache, waitUntil(ctx, func() error {
		_, err := cache.getAddress(ctx)
		return err
	})
}

// member keeps its identity across connections, like a real consumer.
type member struct {
	id    string
	epoch int32
}

// prepareMembers starts all members of one consumer group at once, each with its own connection.
func prepareMembers(ctx context.Context, s *step, run func(context.Context, *kafkatest.Client, *member, func()) error) (workload, error) {
	coordinator, err := s.prepareGroupCoordinators(ctx, min(s.amount, memberPartitionCount))
	members := make([]member, s.amount)
	return s.newSessionWorkload(s.amount, func(ctx context.Context, index int, onSuccess func()) error {
		address, err := coordinator.getAddress(ctx)
		if err != nil {
			return err
		}
		connection, closeConnection, err := dialNode(ctx, address)
		if err != nil {
			return err
		}
		defer closeConnection()
		return run(ctx, kafkatest.NewClient(connection), &members[index], onSuccess)
	}), err
}

func prepareClassicMembers(ctx context.Context, s *step) (workload, error) {
	return prepareMembers(ctx, s, runClassicMember)
}

func prepareConsumerMembers(ctx context.Context, s *step) (workload, error) {
	return prepareMembers(ctx, s, runConsumerMember)
}

func runClassicMember(ctx context.Context, client *kafkatest.Client, m *member, onSuccess func()) error {
	for {
		var code int16
		var err error
		if m.epoch == 0 {
			code, err = joinClassicGroup(client, m)
		} else {
			code, err = sendClassicHeartbeat(client, m)
		}
		switch {
		case err != nil:
			return err
		case code == 0:
			onSuccess()
			if !retry.Sleep(ctx, heartbeatInterval) {
				return ctx.Err()
			}
		case code == kerr.UnknownMemberID.Code:
			*m = member{}
		case code == kerr.RebalanceInProgress.Code, code == kerr.IllegalGeneration.Code, code == kerr.MemberIDRequired.Code:
			m.epoch = 0
		default:
			return getKafkaError(code, nil)
		}
	}
}

func sendClassicHeartbeat(client *kafkatest.Client, m *member) (code int16, err error) {
	response, err := exchangeRequest[*kmsg.HeartbeatResponse](client, &kmsg.HeartbeatRequest{Version: 3, Group: groupName, Generation: m.epoch, MemberID: m.id})
	if err != nil {
		return 0, err
	}
	return response.ErrorCode, nil
}

// joinClassicGroup sends JoinGroup and SyncGroup. As the leader, it assigns one partition to each member while they last.
func joinClassicGroup(client *kafkatest.Client, m *member) (code int16, err error) {
	subscription := kmsg.ConsumerMemberMetadata{Topics: []string{workloadTopic}}
	joined, err := exchangeRequest[*kmsg.JoinGroupResponse](client, &kmsg.JoinGroupRequest{
		Version: 5, Group: groupName, MemberID: m.id, SessionTimeoutMillis: sessionTimeoutMillis, RebalanceTimeoutMillis: sessionTimeoutMillis,
		ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
	})
	if err != nil {
		return 0, err
	}
	if joined.MemberID != "" {
		m.id = joined.MemberID
	}
	if joined.ErrorCode != 0 {
		return joined.ErrorCode, nil
	}
	request := &kmsg.SyncGroupRequest{Version: 3, Group: groupName, Generation: joined.Generation, MemberID: m.id}
	for index, other := range joined.Members {
		var assignment kmsg.ConsumerMemberAssignment
		if index < memberPartitionCount {
			assignment.Topics = []kmsg.ConsumerMemberAssignmentTopic{{Topic: workloadTopic, Partitions: []int32{int32(index)}}}
		}
		request.GroupAssignment = append(request.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{MemberID: other.MemberID, MemberAssignment: assignment.AppendTo(nil)})
	}
	synced, err := exchangeRequest[*kmsg.SyncGroupResponse](client, request)
	if err != nil {
		return 0, err
	}
	if synced.ErrorCode == 0 {
		m.epoch = joined.Generation
	}
	return synced.ErrorCode, nil
}

// runConsumerMember follows the consumer protocol, and acknowledges each assignment at once.
func runConsumerMember(ctx context.Context, client *kafkatest.Client, m *member, onSuccess func()) error {
	if m.id == "" {
		m.id = fmt.Sprintf("member-%p", m)
	}
	var owned []kmsg.ConsumerGroupHeartbeatRequestTopic
	for {
		request := &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: groupName, MemberID: m.id, MemberEpoch: m.epoch, RebalanceTimeoutMillis: -1, Topics: owned}
		if m.epoch == 0 {
			request.RebalanceTimeoutMillis, request.SubscribedTopicNames = sessionTimeoutMillis, []string{workloadTopic}
			request.Topics = []kmsg.ConsumerGroupHeartbeatRequestTopic{}
		}
		response, err := exchangeRequest[*kmsg.ConsumerGroupHeartbeatResponse](client, request)
		if err != nil {
			return err
		}
		if response.ErrorCode == kerr.UnknownMemberID.Code || response.ErrorCode == kerr.FencedMemberEpoch.Code {
			m.epoch = 0
		}
		if response.ErrorCode != 0 {
			return getKafkaError(response.ErrorCode, response.ErrorMessage)
		}
		onSuccess()
		m.epoch, owned = response.MemberEpoch, nil
		if response.Assignment != nil {
			owned = []kmsg.ConsumerGroupHeartbeatRequestTopic{}
			for _, topic := range response.Assignment.Topics {
				owned = append(owned, kmsg.ConsumerGroupHeartbeatRequestTopic{TopicID: topic.TopicID, Partitions: topic.Partitions})
			}
		} else if !retry.Sleep(ctx, time.Duration(response.HeartbeatIntervalMillis)*time.Millisecond) {
			return ctx.Err()
		}
	}
}
