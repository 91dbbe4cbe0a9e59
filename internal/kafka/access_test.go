package kafka

import (
	"bytes"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/audit"
	"pacelog/internal/auth"
	"pacelog/internal/controller"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// addACL gives testUser a typed ACL on all resources of a type.
func (h *harness) addACL(right auth.Right, resourceType controller.ResourceType, isDenied bool) {
	resource := controller.Resource{Type: resourceType, IsPrefix: resourceType != controller.ClusterResource}
	h.execute(controller.Command{AddACL: &controller.ACL{User: testUser, Right: right, Resource: resource, IsDenied: isDenied}})
}

func (h *secureHarness) newAdminConsumer() *consumer {
	c := &consumer{client: h.connectTLS(h.adminConfig), generation: -1, sessionTimeoutMillis: 600_000, rebalanceTimeoutMillis: 600_000}
	exchange[kmsg.Response](c.client, &kmsg.FindCoordinatorRequest{Version: 4, CoordinatorKeys: []string{testGroup}})
	return c
}

func newReadBinding(user string, isDenied bool) aclBinding {
	return newACLBinding(controller.ACL{User: user, Right: auth.Consume, Resource: controller.Resource{Type: controller.TopicResource, Name: testTopic}, IsDenied: isDenied})
}

func newPasswordChange(users ...string) *kmsg.AlterUserSCRAMCredentialsRequest {
	request := &kmsg.AlterUserSCRAMCredentialsRequest{}
	for _, user := range users {
		request.Upsertions = append(request.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
			Name: user, Mechanism: mechanismSHA256, Iterations: controller.ScramIterations, Salt: make([]byte, 16), SaltedPassword: make([]byte, 32),
		})
	}
	return request
}

func TestRefusedDenialRefusesTheGrantsOfItsRequest(t *testing.T) {
	h := startHarness(t)
	refused := newReadBinding("contractor", true)
	refused.Host = "192.0.2.1"
	request := &kmsg.CreateACLsRequest{Version: 2, Creations: []aclBinding{newReadBinding("*", false), refused, newReadBinding("truck-*", true)}}
	results := exchange[*kmsg.CreateACLsResponse](h.connect(), request).Results
	for index, expected := range []error{kerr.InvalidRequest, kerr.InvalidRequest, nil} {
		requireCode(t, expected, results[index].ErrorCode)
	}
	require.Len(t, h.node.GetCatalog().GetACLs(), 1)
	require.True(t, h.node.GetCatalog().GetACLs()[0].IsDenied)
}

func TestDelayedGrantCannotFollowARemovalWithoutAMatch(t *testing.T) {
	grant := &kmsg.CreateACLsRequest{Version: 2, Creations: []aclBinding{newReadBinding("analyst", false)}}
	for _, filter := range []aclFilter{{Principal: new("User:analyst")}, {ResourceName: new(testTopic)}, {}} {
		requests := []kmsg.Request{grant, newPasswordChange("analyst")}
		if filter.ResourceName != nil {
			requests = requests[:1]
		}
		for _, request := range requests {
			h := startHarness(t)
			delayed, operator := h.connectAndAwaitVersions(), h.connect()
			removal := exchange[*kmsg.DeleteACLsResponse](operator, &kmsg.DeleteACLsRequest{Version: 2, Filters: []aclFilter{{
				Principal: filter.Principal, ResourceName: filter.ResourceName, ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
				Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
			}}})
			requireCode(t, nil, removal.Results[0].ErrorCode)
			delayed.send(request)
			delayed.requireClosed()
			require.Nil(t, h.node.GetCatalog().GetUser("analyst"))
			exchange[kmsg.Response](operator, request)
			require.NotNil(t, h.node.GetCatalog().GetUser("analyst"), "a connection's own removal does not outdate it")
		}
	}
}

func TestHeldAppendLosesItsPermitWithTheRight(t *testing.T) {
	h := startSecureHarness(t)
	held, c := h.node.holdAppends(), h.connectAsUser()
	c.send(newProduce(11, testTopic, 0, buildBatch(10)))
	request := <-held
	defer request.Done(node.AppendResult{Err: node.ErrUnavailable})
	h.addACL(auth.Consume, controller.TopicResource, true)
	require.NoError(t, request.Permit.Check())
	h.addACL(auth.Produce, controller.TopicResource, true)
	require.ErrorIs(t, request.Permit.Check(), auth.ErrRightLost)
}

func TestResponseIsWithheldIfItsRightEndsDuringItsWait(t *testing.T) {
	h := startSecureHarness(t)
	h.addACL(auth.Consume, controller.ConsumerGroupResource, false)
	first, second := h.newAdminConsumer(), &consumer{client: h.connectAsUser(), generation: -1, sessionTimeoutMillis: 600_000, rebalanceTimeoutMillis: 600_000}
	first.formGroup()
	second.startFirstJoin()
	first.waitForRebalance()
	h.addACL(auth.Consume, controller.ConsumerGroupResource, true)
	first.join()
	second.requireClosed()
}

func TestDescribeRightsSufficeToMonitor(t *testing.T) {
	h := startSecureHarness(t)
	h.createTopic("other", 1, nil)
	requireCode(t, nil, h.newAdminConsumer().commit(7))
	monitor := &consumer{client: h.connectAsUser()}
	countListed := func() [2]int {
		return [2]int{
			len(exchange[*kmsg.ListGroupsResponse](monitor.client, &kmsg.ListGroupsRequest{}).Groups),
			len(exchange[*kmsg.DescribeLogDirsResponse](monitor.client, &kmsg.DescribeLogDirsRequest{Version: 4}).Dirs[0].Topics),
		}
	}
	require.Equal(t, [2]int{0, 1}, countListed())
	h.addACL(auth.Describe, controller.ClusterResource, false)
	require.Equal(t, [2]int{1, 3}, countListed())
	h.addACL(auth.Describe, controller.ConsumerGroupResource, false)
	monitor.requireOffset(7)
	requireCode(t, kerr.GroupAuthorizationFailed, monitor.commit(8))
	h.addACL(auth.Describe, controller.ConsumerGroupResource, true)
	h.addACL(auth.Describe, controller.TopicResource, true)
	require.Equal(t, [2]int{0, 0}, countListed())
}

func TestDenialOnTheClusterHidesWhatEveryUserMaySee(t *testing.T) {
	h := startSecureHarness(t)
	c := h.connectAsUser()
	for _, expected := range []error{nil, kerr.ClusterAuthorizationFailed} {
		settings := &kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeBroker, ResourceName: "1"}}}
		requireCode(t, expected, exchange[*kmsg.DescribeConfigsResponse](c, settings).Resources[0].ErrorCode)
		requireCode(t, expected, exchange[*kmsg.DescribeLogDirsResponse](c, &kmsg.DescribeLogDirsRequest{Version: 4}).ErrorCode)
		requireCode(t, expected, exchange[*kmsg.ListPartitionReassignmentsResponse](c, &kmsg.ListPartitionReassignmentsRequest{}).ErrorCode)
		h.addACL(auth.Admin, controller.ClusterResource, true)
	}
}

func TestDescribeGroupsNamesNoHiddenTopic(t *testing.T) {
	h := startSecureHarness(t)
	member := &protocolConsumer{consumer: h.newAdminConsumer()}
	member.memberID, member.generation = "member", 0
	member.waitForPartitions(3)
	h.addACL(auth.Describe, controller.ConsumerGroupResource, false)
	monitor := &consumer{client: h.connectAsUser()}
	require.Len(t, monitor.describeGroup().Members, 1)
	h.addACL(auth.Describe, controller.TopicResource, true)
	requireCode(t, kerr.TopicAuthorizationFailed, monitor.describeGroup().ErrorCode)
	require.Empty(t, monitor.describeGroup().Members)
}

// slowCommandNode completes a command only once the watches of the logins that it has revoked have run.
type slowCommandNode struct {
	*fakeNode
	afterCommand func()
}

func (n *slowCommandNode) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	n.fakeNode.Execute(command, timeout, func(err error) {
		if command.AlterCredentials != nil && command.AlterCredentials.Name == testUser {
			n.afterCommand()
		}
		done(err)
	})
}

func TestChangeOfOnesOwnPasswordIsAnsweredBeforeTheConnectionCloses(t *testing.T) {
	slow := &slowCommandNode{}
	h := startSecureHarness(t, func(n *fakeNode, config *Config) { slow.fakeNode, config.Node = n, slow })
	slow.afterCommand = func() {
		assert.Eventually(t, func() bool {
			h.server.mutex.Lock()
			defer h.server.mutex.Unlock()
			for c := range h.server.connections {
				return c.isAborted.Load() || c.isReadingStopped.Load()
			}
			return false
		}, testTimeout, pollInterval)
	}
	h.addACL(auth.Alter, controller.ClusterResource, false)
	c := h.connectAsUser()
	for _, result := range exchange[*kmsg.AlterUserSCRAMCredentialsResponse](c, newPasswordChange(testUser, "other")).Results {
		requireCode(t, nil, result.ErrorCode)
	}
	c.requireClosed()
}

// lockedBuffer is written by the server and read by the test.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func TestEveryRequestHasAnAuditRule(t *testing.T) {
	for key := range listAPIs() {
		require.Contains(t, isAuditedByKey, kmsg.Key(key), kmsg.NameForKey(key))
	}
}

func TestEveryAdministrativeChangeIsAudited(t *testing.T) {
	var lines lockedBuffer
	h := startHarness(t, func(_ *fakeNode, config *Config) { config.Audit = audit.New(slog.NewTextHandler(&lines, nil)) })
	c, isSampled := h.connect(), map[kmsg.Key]bool{kmsg.ElectLeaders: true} // its transfer needs the admin service
	for _, request := range []kmsg.Request{
		&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "added", NumPartitions: 1, ReplicationFactor: 3}}},
		&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "added", Count: 2}}},
		&kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "added"}}},
		newRetentionRequest("-1"),
		&kmsg.AlterPartitionAssignmentsRequest{Topics: []kmsg.AlterPartitionAssignmentsRequestTopic{
			{Topic: "added", Partitions: []kmsg.AlterPartitionAssignmentsRequestTopicPartition{{Replicas: []int32{1, 2, 3}}}},
		}},
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "added", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{}}}}},
		&kmsg.DeleteTopicsRequest{TopicNames: []string{"added"}},
		&kmsg.CreateACLsRequest{Version: 2, Creations: []aclBinding{newReadBinding("analyst", false)}},
		&kmsg.DeleteACLsRequest{Version: 2},
		newPasswordChange("analyst"),
		&kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
			Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: userEntityType}}, Ops: []kmsg.AlterClientQuotasRequestEntryOp{{Key: "producer_byte_rate", Value: 1e6}},
		}}},
		&kmsg.UpdateFeaturesRequest{},
		&kmsg.DeleteGroupsRequest{Groups: []string{testGroup}},
		&kmsg.OffsetDeleteRequest{Group: testGroup},
		&kmsg.WriteTxnMarkersRequest{Markers: []kmsg.WriteTxnMarkersRequestMarker{{Topics: []kmsg.WriteTxnMarkersRequestMarkerTopic{{Topic: testTopic, Partitions: []int32{0}}}}}},
	} {
		exchange[kmsg.Response](c, request)
		require.Contains(t, lines.String(), "operation="+kmsg.NameForKey(request.Key())+" ")
		isSampled[kmsg.Key(request.Key())] = true
	}
	for key, isAudited := range isAuditedByKey {
		require.Equal(t, isAudited, isSampled[key], key.Name())
	}
}

func TestDenialOfAnUnknownUserReachesNoLeaderBeforeFinalization(t *testing.T) {
	h := startHarness(t)
	unfinalized := *h.node.GetCatalog()
	unfinalized.ClusterVersion = version.Cluster5
	h.node.catalog.Store(&unfinalized)
	request := &kmsg.CreateACLsRequest{Version: 2, Creations: []aclBinding{newReadBinding("revoked", true), newReadBinding("truck-*", true)}}
	results := exchange[*kmsg.CreateACLsResponse](h.connect(), request).Results
	require.Contains(t, *results[0].ErrorMessage, "needs cluster version 6")
	requireCode(t, nil, results[1].ErrorCode) // the leader would have refused the whole command
}

// confirmationHookNode runs a function while the coordinator waits for the confirmation of a write's partitions.
type confirmationHookNode struct {
	*fakeNode
	onConfirmation atomic.Pointer[func()]
}

func (n *confirmationHookNode) ConfirmTopics(topics []*controller.Topic, isUrgent bool, done func(node.TopicConfirmation)) {
	if hook := n.onConfirmation.Swap(nil); hook != nil {
		(*hook)()
	}
	n.fakeNode.ConfirmTopics(topics, isUrgent, done)
}

func TestOffsetWriteWhoseRightEndsDuringItsWaitChangesNothing(t *testing.T) {
	deletion := &kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: testTopic, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}}}}
	for _, request := range []kmsg.Request{(&consumer{generation: -1}).newCommit(8), deletion} {
		hooked := &confirmationHookNode{}
		h := startSecureHarness(t, func(n *fakeNode, config *Config) { hooked.fakeNode, config.Node = n, hooked })
		h.addACL(auth.Consume, controller.ConsumerGroupResource, false)
		h.addACL(auth.Consume, controller.TopicResource, false)
		operator, c := h.newAdminConsumer(), h.connectAsUser()
		requireCode(t, nil, operator.commit(7))
		hooked.onConfirmation.Store(new(func() { h.addACL(auth.Consume, controller.ConsumerGroupResource, true) }))
		c.send(request)
		_, _ = c.ReadFrame() // a refusal, or a closed connection
		require.Nil(t, hooked.onConfirmation.Load())
		operator.requireOffset(7)
	}
}
