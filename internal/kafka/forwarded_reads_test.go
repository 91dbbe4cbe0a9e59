package kafka

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/transport"
)

// fakePeers delivers every call to the first server that has registered, after refusalCount refusals.
type fakePeers struct {
	handler      node.CallHandler
	refusalCount atomic.Int32
}

func (p *fakePeers) HandleCalls(_ string, handler node.CallHandler) {
	if p.handler == nil {
		p.handler = handler
	}
}

func (p *fakePeers) Call(_ ids.Node, _ transport.Lane, _ string, payload []byte, _ time.Duration, done func(node.CallResult)) {
	if p.refusalCount.Add(-1) >= 0 {
		done(node.CallResult{Err: node.ErrUnavailable})
		return
	}
	p.handler(payload, func(reply []byte) { done(node.CallResult{Payload: reply}) })
}

// startFormerCoordinator returns a server whose peer coordinates testGroup, which has one member and the offset 7.
func startFormerCoordinator(t *testing.T) (*secureHarness, *fakePeers) {
	peers := &fakePeers{}
	usePeers := func(_ *fakeNode, config *Config) { config.Peers = peers }
	member := startHarness(t, usePeers).newConsumer()
	member.joinWithTestTopic()
	requireCode(t, nil, member.commit(7))
	former := startSecureHarness(t, usePeers)
	former.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: controller.OffsetsTopic, GroupCount: 1, ReplicaCount: 3, IsInternal: true}})
	former.node.electLeader(2)
	return former, peers
}

func declareSoftware(c *client, name string) *client {
	exchange[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: name, ClientSoftwareVersion: "2"})
	return c
}

func fetchGroupOffsets(c *client, requiresStable bool, topics ...kmsg.OffsetFetchRequestGroupTopic) kmsg.OffsetFetchResponseGroup {
	request := &kmsg.OffsetFetchRequest{Version: 9, RequireStable: requiresStable, Groups: []kmsg.OffsetFetchRequestGroup{{Group: testGroup, Topics: topics}}}
	return exchange[*kmsg.OffsetFetchResponse](c, request).Groups[0]
}

var firstTestPartition = kmsg.OffsetFetchRequestGroupTopic{Topic: testTopic, Partitions: []int32{0}}

// The client crashes on NOT_COORDINATOR, and asks no other node while this one is reachable.
func TestLibrdkafkaAdminClientGetsNamedOffsetsFromAFormerCoordinator(t *testing.T) {
	h, peers := startFormerCoordinator(t)
	c := declareSoftware(h.connectTLS(h.adminConfig), "librdkafka")
	peers.refusalCount.Store(1)
	for _, result := range []kmsg.OffsetFetchResponseGroup{fetchGroupOffsets(c, false, firstTestPartition), fetchGroupOffsets(c, true)} {
		requireCode(t, nil, result.ErrorCode)
		require.EqualValues(t, 7, result.Topics[0].Partitions[0].Offset)
	}
	described := exchange[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{testGroup}})
	require.Len(t, described.Groups[0].Members, 1)
	classic := exchange[*kmsg.ConsumerGroupDescribeResponse](c, &kmsg.ConsumerGroupDescribeRequest{Groups: []string{testGroup}})
	requireCode(t, kerr.GroupIDNotFound, classic.Groups[0].ErrorCode)

	requireCode(t, kerr.NotCoordinator, fetchGroupOffsets(c, true, firstTestPartition).ErrorCode) // as its consumer asks
	java := declareSoftware(h.connectTLS(h.adminConfig), "apache-kafka-java")
	requireCode(t, kerr.NotCoordinator, fetchGroupOffsets(java, false, firstTestPartition).ErrorCode)
}

func TestForwardedReadsShowOnlyTheUsersTopics(t *testing.T) {
	h, _ := startFormerCoordinator(t)
	h.execute(controller.Command{RemoveACL: &controller.ACL{User: testUser, Right: auth.Produce, TopicPrefix: testTopic}})
	h.execute(controller.Command{AddACL: &controller.ACL{
		User: testUser, Right: auth.Describe, Resource: controller.Resource{Type: controller.ConsumerGroupResource, Name: testGroup},
	}})
	c := declareSoftware(h.connectTLS(h.userConfig), "librdkafka")
	requireCode(t, nil, c.logIn(plain.Auth{User: testUser, Pass: testPassword}.AsMechanism(), 1))

	all := fetchGroupOffsets(c, false)
	requireCode(t, nil, all.ErrorCode)
	require.Empty(t, all.Topics)
	named := fetchGroupOffsets(c, false, firstTestPartition).Topics[0].Partitions[0]
	requireCode(t, kerr.TopicAuthorizationFailed, named.ErrorCode)
	require.EqualValues(t, -1, named.Offset)
	described := exchange[*kmsg.DescribeGroupsResponse](c, &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{testGroup}})
	require.Empty(t, described.Groups[0].Members)
}

func TestLibrdkafkaAdminClientDeletesAGroupThroughAFormerCoordinator(t *testing.T) {
	h, _ := startFormerCoordinator(t)
	c := declareSoftware(h.connectTLS(h.adminConfig), "librdkafka")
	err := kerr.ErrorForCode(exchange[*kmsg.DeleteGroupsResponse](c, &kmsg.DeleteGroupsRequest{Groups: []string{testGroup}}).Groups[0].ErrorCode)
	if errors.Is(err, kerr.NonEmptyGroup) {
		err = nil // the coordinator's answer
	}
	expectedtest.RequireFailure(t, err, "NOT_COORDINATOR")
}
