package kafka

import (
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/node/transactions"
	"pacelog/internal/version"
)

// laggingNode serves an old catalog, without knowing it, until a confirmation succeeds. Its groups follow the committed one.
type laggingNode struct {
	*fakeNode
	heldCatalog atomic.Pointer[controller.Catalog]
	// failureCount is how many confirmations by the metadata leader fail first.
	failureCount atomic.Int32
}

func (n *laggingNode) GetCatalog() *controller.Catalog {
	if held := n.heldCatalog.Load(); held != nil {
		return held
	}
	return n.fakeNode.GetCatalog()
}

// ConfirmTopics prefers the topics' own groups, as the real node does.
func (n *laggingNode) ConfirmTopics(topics []*controller.Topic, _ bool, done func(node.TopicConfirmation)) {
	result := node.TopicConfirmation{ConfirmedIDs: map[[16]byte]bool{}}
	for _, topic := range topics {
		if committed := n.fakeNode.GetCatalog().GetTopicByID(topic.ID); committed != nil && len(committed.Groups) == len(topic.Groups) {
			result.ConfirmedIDs[topic.ID] = true
		}
	}
	if (len(topics) == 0 || len(result.ConfirmedIDs) < len(topics)) && n.failureCount.Add(-1) < 0 {
		n.heldCatalog.Store(nil)
		result.IsCatalogConfirmed = true
	}
	done(result)
}

func (n *laggingNode) GetTransactions() node.Transactions { return laggingTransactions{node: n} }

type laggingTransactions struct {
	unfinalizedTransactions
	node *laggingNode
}

func (l laggingTransactions) FindCoordinatorGroup(string) ids.Group {
	if l.node.GetCatalog().ClusterVersion < version.Cluster5 {
		return 0
	}
	return ids.MetadataGroup
}

func (l laggingTransactions) AddGroups(request transactions.AddRequest, done func(error)) {
	if slices.ContainsFunc(request.Groups, l.node.isSealed) {
		done(transactions.ErrLoading)
	} else {
		done(nil)
	}
}

func (l laggingTransactions) AbortTransaction(id ids.Group, _ transactions.Producer, _ transactions.OperatorPermit, done func(error)) {
	l.node.DeleteRecordsIfPermitted(id, 0, 0, nil, done)
}

func (n *laggingNode) DeleteRecordsIfPermitted(id ids.Group, _ int64, _ time.Duration, _ func() error, done func(error)) {
	if n.isSealed(id) {
		done(node.ErrUnknownGroup)
	} else {
		done(nil)
	}
}

func (n *laggingNode) isSealed(id ids.Group) bool {
	return n.fakeNode.GetCatalog().IsHiddenGroup(id) || n.fakeNode.GetCatalog().IsDeleted(id)
}

func (n *laggingNode) Append(requests ...*node.AppendRequest) {
	for _, request := range requests {
		if n.isSealed(request.Group) {
			request.Done(node.AppendResult{Err: node.ErrUnknownGroup})
		} else {
			n.fakeNode.Append(request)
		}
	}
}

func (n *laggingNode) Read(request *node.ReadRequest) {
	if len(request.Groups) == 1 && n.isSealed(request.Groups[0].Group) {
		request.Groups[0].Err = node.ErrUnknownGroup
		request.Done()
	} else {
		n.fakeNode.Read(request)
	}
}

func (n *laggingNode) StartLookup(lookup *node.Lookup) {
	if n.isSealed(lookup.Group) {
		lookup.Done(node.LookupResult{Err: node.ErrUnknownGroup})
	} else {
		n.fakeNode.StartLookup(lookup)
	}
}

// setClusterVersion changes the catalog without a command, which could not lower it.
func (n *fakeNode) setClusterVersion(clusterVersion version.Cluster) {
	catalog := *n.GetCatalog()
	catalog.ClusterVersion = clusterVersion
	n.changeTopology(func() { n.catalog.Store(&catalog) })
}

func newTestTopicRestore(isFinish bool) controller.Command {
	return controller.Command{Restore: &controller.RestoreStep{BackupID: "backup", Topic: &controller.RestoreTopic{
		Name: testTopic, Source: controller.Topic{Name: testTopic, ID: [16]byte{1}, ReplicaCount: 3, Groups: []ids.Group{2, 3, 4}}, IsFinish: isFinish,
	}}}
}

// catalogChange is a change that the node misses. Requests name testTopic's last partition, for which testGroup has committed
// an offset at the start.
type catalogChange struct {
	name           string
	prepare, apply func(*harness)
}

func listCatalogChanges() []catalogChange {
	run := func(commands ...controller.Command) func(*harness) {
		return func(h *harness) {
			for _, command := range commands {
				h.execute(command)
			}
		}
	}
	creation := controller.Command{CreateTopic: &controller.CreateTopic{Name: testTopic, GroupCount: 3, ReplicaCount: 3}}
	deletion := controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic, IsUndoable: true}}
	undeletion := controller.Command{UndeleteTopic: &controller.DeletedTopic{Name: testTopic}}
	return []catalogChange{
		{"creation", run(testTopicDeletion), run(creation)},
		{"growth", run(), run(controller.Command{AlterTopic: &controller.AlterTopic{Name: testTopic, GroupCount: 4}})},
		{"setting", run(), run(controller.Command{AlterTopic: &controller.AlterTopic{Name: testTopic, SetConfig: map[string]string{"retention.ms": "1000"}}})},
		{"reassignment", run(), run(controller.Command{Reassign: &controller.Reassign{Name: testTopic, Replicas: map[int32][]ids.Node{0: {1}, 1: {1}, 2: {1}}}})},
		{"deletion", run(), run(deletion)},
		{"purge", run(deletion), run(controller.Command{PurgeTopic: &controller.DeletedTopic{Name: testTopic}})},
		{"recreation", run(), run(deletion, creation)},
		{"undeletion", run(deletion), run(undeletion)},
		{"undeletion after a successor", run(deletion, creation), run(testTopicDeletion, undeletion)},
		{"restore", run(deletion, newTestTopicRestore(false)), run(newTestTopicRestore(true))},
		{
			"finalization", func(h *harness) { h.node.setClusterVersion(version.Cluster5 - 1) },
			func(h *harness) { h.node.setClusterVersion(version.NewestCluster) },
		},
	}
}

// buildCatalogRequests returns a request of each kind whose answer depends on the local catalog.
func buildCatalogRequests(id [16]byte, partition int32) []kmsg.Request {
	name, partitions := testTopic, []int32{partition}
	produceByID := newProduce(13, "", partition, buildBatch(10))
	produceByID.Topics[0].TopicID = id
	fetchTopics := []kmsg.FetchRequestTopic{{Topic: name, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{
		{Partition: partition, CurrentLeaderEpoch: -1, LastFetchedEpoch: -1, PartitionMaxBytes: 1 << 20},
	}}}
	offsetGroups := []kmsg.OffsetFetchRequestGroup{{Group: testGroup, Topics: []kmsg.OffsetFetchRequestGroupTopic{{Topic: name, TopicID: id, Partitions: partitions}}}}
	commitTopics := []kmsg.OffsetCommitRequestTopic{{Topic: name, TopicID: id, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: partition}}}}
	return []kmsg.Request{
		newMetadata(12, name), newMetadata(12), &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{TopicID: id}}},
		&kmsg.FetchRequest{Version: 12, ReplicaID: -1, SessionEpoch: -1, Topics: fetchTopics},
		&kmsg.FetchRequest{Version: 13, ReplicaID: -1, SessionEpoch: -1, Topics: fetchTopics},
		&kmsg.ListOffsetsRequest{Version: 7, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{
			{Partition: partition, CurrentLeaderEpoch: -1, Timestamp: timestampLatest},
		}}}},
		&kmsg.OffsetForLeaderEpochRequest{Version: 4, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{{Topic: name, Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{
			{Partition: partition, CurrentLeaderEpoch: -1},
		}}}},
		&kmsg.DescribeProducersRequest{Topics: []kmsg.DescribeProducersRequestTopic{{Topic: name, Partitions: partitions}}},
		&kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}},
		&kmsg.ElectLeadersRequest{Version: 2, Topics: []kmsg.ElectLeadersRequestTopic{{Topic: name, Partitions: partitions}}},
		&kmsg.ListPartitionReassignmentsRequest{},
		&kmsg.CreatePartitionsRequest{Version: 3, ValidateOnly: true, Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: name, Count: 4}}},
		&kmsg.OffsetFetchRequest{Version: 8, Groups: offsetGroups}, &kmsg.OffsetFetchRequest{Version: 10, Groups: offsetGroups},
		&kmsg.OffsetFetchRequest{Version: 8, Groups: []kmsg.OffsetFetchRequestGroup{{Group: testGroup}}},
		&kmsg.FindCoordinatorRequest{Version: 3, CoordinatorType: coordinatorTypeTransaction, CoordinatorKey: "billing"},
		&kmsg.AddPartitionsToTxnRequest{Version: 3, TransactionalID: "billing", Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: name, Partitions: partitions}}},
		&kmsg.WriteTxnMarkersRequest{Markers: []kmsg.WriteTxnMarkersRequestMarker{{Topics: []kmsg.WriteTxnMarkersRequestMarkerTopic{{Topic: name, Partitions: partitions}}}}},
		&kmsg.DeleteRecordsRequest{Version: 2, Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: name, Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Partition: partition}}}}},
		&kmsg.IncrementalAlterConfigsRequest{ValidateOnly: true, Resources: []kmsg.IncrementalAlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}},
		&kmsg.AlterConfigsRequest{ValidateOnly: true, Resources: []kmsg.AlterConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name}}},
		&kmsg.CreateTopicsRequest{Version: 4, ValidateOnly: true, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: name, NumPartitions: 1, ReplicationFactor: 3}}},
		&kmsg.DescribeClientQuotasRequest{}, &kmsg.DescribeUserSCRAMCredentialsRequest{}, &kmsg.UpdateFeaturesRequest{},
		// The remaining requests change something.
		&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: "members", MemberID: "member", SubscribedTopicNames: []string{"other"}},
		&kmsg.OffsetCommitRequest{Version: 8, Group: testGroup, Generation: -1, Topics: commitTopics},
		&kmsg.OffsetCommitRequest{Version: 10, Group: testGroup, Generation: -1, Topics: commitTopics},
		&kmsg.OffsetDeleteRequest{Group: testGroup, Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: name, Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{Partition: partition}}}}},
		newProduce(11, name, partition, buildBatch(10)), produceByID,
	}
}

// A new request must be added to buildCatalogRequests, or here with its reason.
func TestEveryRequestIsTestedWithAnOldCatalog(t *testing.T) {
	keys := []kmsg.Key{
		// These describe the node or the connection, and clients take no absence in them for final.
		kmsg.ApiVersions, kmsg.DescribeCluster, kmsg.DescribeLogDirs, kmsg.AlterReplicaLogDirs, kmsg.SASLHandshake, kmsg.SASLAuthenticate,
		// A coordinator answers these from its own log.
		kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup, kmsg.DescribeGroups, kmsg.ListGroups, kmsg.DeleteGroups, kmsg.ConsumerGroupDescribe,
		kmsg.InitProducerID, kmsg.AddOffsetsToTxn, kmsg.EndTxn, kmsg.DescribeTransactions, kmsg.ListTransactions,
		// It resolves its partitions with the code of OffsetCommit, and fakeNode has no transactions.
		kmsg.TxnOffsetCommit,
		// These wait for a confirmed catalog, or the metadata leader decides them.
		kmsg.DeleteTopics, kmsg.AlterPartitionAssignments, kmsg.AlterClientQuotas, kmsg.AlterUserSCRAMCredentials,
		kmsg.CreateACLs, kmsg.DeleteACLs, kmsg.DescribeACLs, kmsg.DescribeQuorum,
	}
	for _, request := range buildCatalogRequests([16]byte{}, 0) {
		keys = append(keys, kmsg.Key(request.Key()))
	}
	for key := range listAPIs() {
		require.Contains(t, keys, kmsg.Key(key), kmsg.NameForKey(key))
	}
}

// hasRetriableCode searches a response for a code after which a client repeats its request.
func hasRetriableCode(value reflect.Value) bool {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Slice:
		for index := range value.Len() {
			if hasRetriableCode(value.Index(index)) {
				return true
			}
		}
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Field(index); value.Type().Field(index).Name == "ErrorCode" && slices.Contains([]int16{
				kerr.NotLeaderForPartition.Code, kerr.LeaderNotAvailable.Code, kerr.RequestTimedOut.Code,
				kerr.CoordinatorLoadInProgress.Code, kerr.CoordinatorNotAvailable.Code,
			}, int16(field.Int())) || hasRetriableCode(field) {
				return true
			}
		}
	default:
	}
	return false
}

// exchangeComparable omits the offset of an append, which differs when the request is repeated.
func (c *client) exchangeComparable(request kmsg.Request) kmsg.Response {
	response := exchange[kmsg.Response](c, request)
	if produced, isProduce := response.(*kmsg.ProduceResponse); isProduce {
		produced.Topics[0].Partitions[0].BaseOffset = 0
	}
	return response
}

func TestOldCatalogGivesTheCurrentAnswerOrARetriableError(t *testing.T) {
	t.Parallel()
	for _, change := range listCatalogChanges() {
		t.Run(change.name, func(t *testing.T) {
			t.Parallel()
			lagging := &laggingNode{}
			h := startHarness(t, func(n *fakeNode, config *Config) { lagging.fakeNode, config.Node = n, lagging })
			committer := h.newConsumer()
			commit := committer.newCommit(40)
			commit.Generation, commit.Topics[0].Partitions[0].Partition = -1, 2
			requireCode(t, nil, exchange[*kmsg.OffsetCommitResponse](committer.client, commit).Topics[0].Partitions[0].ErrorCode)
			// Without an offset, a tick could drop the consumer group between two requests.
			h.createTopic("unchanged", 3, nil)
			commit.Topics[0].Topic = "unchanged"
			requireCode(t, nil, exchange[*kmsg.OffsetCommitResponse](committer.client, commit).Topics[0].Partitions[0].ErrorCode)
			topic := h.node.GetCatalog().Topics[testTopic]
			change.prepare(h)
			old := h.node.GetCatalog()
			change.apply(h)
			if current := h.node.GetCatalog().Topics[testTopic]; current != nil {
				topic = current
			}
			for _, request := range buildCatalogRequests(topic.ID, int32(len(topic.Groups)-1)) {
				for _, failureCount := range []int32{0, 2} {
					description := fmt.Sprintf("%T version %d after %d failed confirmations", request, request.GetVersion(), failureCount)
					if metadata, isMetadata := request.(*kmsg.MetadataRequest); isMetadata && metadata.Topics == nil && failureCount > 0 {
						continue // The list of all topics stays available without a metadata leader.
					}
					c := h.connect()
					lagging.failureCount.Store(failureCount)
					lagging.heldCatalog.Store(old)
					actual := c.exchangeComparable(request)
					lagging.failureCount.Store(0)
					lagging.heldCatalog.Store(nil)
					expected := h.connect().exchangeComparable(request)
					require.False(t, hasRetriableCode(reflect.ValueOf(expected)), "%s: the current catalog gives %+v", description, expected)
					if !hasRetriableCode(reflect.ValueOf(actual)) && !reflect.DeepEqual(expected, actual) {
						t.Errorf("%s: the old catalog gives %+v, expected %+v", description, actual, expected)
					}
				}
			}
		})
	}
}
