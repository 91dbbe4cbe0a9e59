package httpapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/expectedtest"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/version"
)

// scriptedLogNode is a leader whose reads also show a log start, a loss and open transactions.
type scriptedLogNode struct {
	Node
	logStart, stableEnd  atomic.Int64 // a stableEnd of 0 means the log end
	lostOffset           atomic.Int64 // unless 0
	isCatalogUnconfirmed atomic.Bool  // Only a topic's own groups then confirm it.
	awaitMarker          atomic.Pointer[func() error]
}

func (n *scriptedLogNode) Read(request *node.ReadRequest) {
	inner := *request
	inner.Done = func() {
		part := &request.Groups[0]
		part.Position.LogStart = n.logStart.Load()
		if stableEnd := n.stableEnd.Load(); stableEnd != 0 {
			part.Position.StableEnd = stableEnd
		}
		if request.IsCommittedOnly {
			part.NextOffset = max(part.Offset, min(part.NextOffset, part.Position.StableEnd))
		}
		lostOffset, chunks := n.lostOffset.Load(), part.Chunks
		part.LostOffsetCount, part.Chunks = min(lostOffset, 1), nil
		for _, chunk := range chunks {
			if offset := batch.Batch(chunk).GetBaseOffset(); offset < part.NextOffset && (offset != lostOffset || lostOffset == 0) {
				part.Chunks = append(part.Chunks, chunk)
			}
		}
		if part.Offset < part.Position.LogStart {
			part.Err, part.Chunks = node.ErrOffsetOutOfRange, nil
		}
		request.Done()
	}
	n.Node.Read(&inner)
}

func (n *scriptedLogNode) ConfirmTopics(topics []*controller.Topic, _ bool, done func(node.TopicConfirmation)) {
	result := node.TopicConfirmation{IsCatalogConfirmed: !n.isCatalogUnconfirmed.Load(), ConfirmedIDs: map[[16]byte]bool{}}
	for _, topic := range topics {
		result.ConfirmedIDs[topic.ID] = true
	}
	done(result)
}

func (n *scriptedLogNode) AwaitCommitMarker(_ ids.Group, _, _ int64, _ time.Duration, done func(error)) {
	done((*n.awaitMarker.Load())())
}

func startScriptedLog(t *testing.T, limits Limits) (*scriptedLogNode, testServer) {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	scripted := &scriptedLogNode{Node: fakeNode{cluster, 1}}
	return scripted, startTestServer(t, Config{Node: scripted, Limits: limits})
}

func TestLatestRecordIsTheEarlierOneAfterAnAcceptedLoss(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{})
	for _, value := range []string{"earlier", "lost"} {
		server.sendPost("/v1/topics/events/records?key=a", value).requireOK()
	}
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"lost"`)
	scripted.lostOffset.Store(1)
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"earlier"`)
}

func TestKeysThatRetentionHasRemovedLeaveRoomInTheIndex(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{KeyIndexBytes: keyIndexOverheadBytes + 2*indexedKeyBytes})
	for offset, key := range []string{"a", "b", "c", "d", "e"} {
		scripted.logStart.Store(int64(offset))
		server.sendPost("/v1/topics/events/records?key="+key, key).requireOK()
		require.Contains(t, server.sendGet("/v1/topics/events/latest?key="+key).requireOK(), `"value":"`+key)
	}
}

func TestLatestRecordWaitsForTheMarkerOfACommit(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{})
	appendBatch := func(data batch.Batch) {
		group := scripted.GetCatalog().Topics["events"].Groups[0]
		scripted.Append(&node.AppendRequest{Group: group, Batch: data, Done: func(node.AppendResult) {}})
	}
	const producerID = -1 // that of batch.Build
	server.sendPost("/v1/topics/events/records?key=a", "plain").requireOK()
	scripted.stableEnd.Store(1)
	transactional := batch.Build([]batch.Record{{Key: []byte("a"), Value: []byte("committed")}})
	transactional[22] |= 0x10
	appendBatch(transactional)
	server.sendPost("/v1/topics/events/records?key=b", "unstable").requireOK()

	scripted.awaitMarker.Store(new(func() error { return node.ErrCoordinatorUnavailable }))
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=b").requireOK(), `"value":"unstable"`)
	server.sendGet("/v1/topics/events/latest?key=a&timeout_ms=50").requireError(errUnavailable, "")
	scripted.awaitMarker.Store(new(func() error { return nil }))
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"plain"`)
	scripted.awaitMarker.Store(new(func() error {
		appendBatch(batch.BuildMarker(batch.Marker{ProducerID: producerID, IsCommit: true, OffsetCount: 2}, 0))
		return nil
	}))
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"committed"`)
}

func TestLatestRecordIsFoundInATransactionThatFollowsALostAbortMarker(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{})
	server.sendPost("/v1/topics/events/records?key=a", "plain").requireOK()
	var batches []batch.Batch
	for _, key := range []string{"a", "b"} {
		batches = append(batches, batch.BuildTransactional([]batch.Record{{Key: []byte(key), Value: []byte("transactional")}}, -1, -1))
	}
	for _, data := range append(batches, batch.BuildMarker(batch.Marker{ProducerID: -1, IsCommit: true, OffsetCount: 1}, 0)) {
		scripted.Append(&node.AppendRequest{Group: scripted.GetCatalog().Topics["events"].Groups[0], Batch: data, Done: func(node.AppendResult) {}})
	}
	scripted.stableEnd.Store(1) // the index reads on beyond it, without the replica's filter
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=a").requireOK(), `"value":"plain"`)
	require.Contains(t, server.sendGet("/v1/topics/events/latest?key=b").requireOK(), `"value":"transactional"`)
}

func TestLatestRecordIsFoundInAPartitionThatNoPartitionerSelects(t *testing.T) {
	_, server := startScriptedLog(t, Limits{KeyIndexBytes: 16 << 20})
	require.NotContains(t, []int{7, 8}, mapKey([]byte("copied"), 100))
	for _, query := range []string{"key=copied&partitioner=murmur2", "key=&partitioner=crc32"} {
		path, keyQuery := "/v1/topics/fleet/latest?"+query, query[:strings.Index(query, "&")]
		server.sendGet(path).requireError(errUnknownKey, "has no value")
		server.sendPost("/v1/topics/fleet/records?partition=7&"+keyQuery, "first").requireOK()
		require.Contains(t, server.sendGet(path).requireOK(), `"partition":7}`)
		server.sendPost("/v1/topics/fleet/records?partition=8&"+keyQuery, "second").requireOK()
		server.sendGet(path).requireError(errAmbiguousKey, "partition 7")
	}
}

func TestLatestRecordNeedsAConfirmedPartitionCount(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{})
	server.sendPost("/v1/topics/events/records?key=a", "old").requireOK()
	scripted.isCatalogUnconfirmed.Store(true)
	server.sendGet("/v1/topics/events/latest?key=a").requireError(errUnavailable, "partition count")
	server.sendGet("/v1/topics/events/latest?key=a&partition=0").requireOK()
}

func TestLatestRecordIsNoValueThatARecordInAnUnrelatedPartitionHasReplaced(t *testing.T) {
	_, server := startScriptedLog(t, Limits{KeyIndexBytes: 16 << 20})
	appendValue := func(query, value string) {
		time.Sleep(2 * time.Millisecond) // The record gets a later timestamp.
		server.sendPost("/v1/topics/fleet/records?key=copied"+query, value).requireOK()
	}
	appendValue("&partition=7", "copied")
	appendValue("", "current")
	require.Contains(t, server.sendGet("/v1/topics/fleet/latest?key=copied").requireOK(), `"value":"current"`)
	appendValue("&partition=8", "latest")
	server.sendGet("/v1/topics/fleet/latest?key=copied").requireError(errAmbiguousKey, "partition 8")
}

// A request that names the partitioner reads only where that puts the key.
func TestLatestRecordUnderANamedPartitionerIsNoValueThatWasReplacedElsewhere(t *testing.T) {
	_, server := startScriptedLog(t, Limits{KeyIndexBytes: 16 << 20})
	server.sendPost("/v1/topics/fleet/records?key=copied", "replaced").requireOK()
	server.sendPost("/v1/topics/fleet/records?key=copied&partition=7", "latest").requireOK()
	var err error
	if strings.Contains(server.sendGet("/v1/topics/fleet/latest?key=copied&partitioner=murmur2").body, `"value":"replaced"`) {
		err = errors.New("the lookup returns the replaced value")
	}
	expectedtest.RequireFailure(t, err, "returns the replaced value")
}

// The search of the unrelated partitions must neither fail for their indexes, nor take the memory of later lookups.
func TestIndexesOfUnrelatedPartitionsFailNoLookup(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	leader := cluster.startServer(1, Config{Limits: Limits{KeyIndexBytes: 20 * keyIndexOverheadBytes}}) // of 100 partitions
	follower := cluster.startServer(2, Config{})
	for _, key := range []string{"first", "second", "third", "fourth"} {
		leader.sendPost("/v1/topics/fleet/records?key="+key, "value").requireOK()
		follower.sendGet("/v1/topics/fleet/latest?key=" + key).requireOK()
	}
}

// startFullPartition fills the indexes' memory with keys of class in partition 7, after the lookups of the key "copied" with queries.
func startFullPartition(t *testing.T, class keyClass, queries ...string) (leader, follower testServer) {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	target := partition{cluster.GetCatalog().Topics["fleet"], 7}
	limitBytes := int64(len(target.topic.Groups))*keyIndexOverheadBytes + 2*indexedKeyBytes
	leader = cluster.startServer(1, Config{Limits: Limits{KeyIndexBytes: limitBytes}})
	follower = cluster.startServer(2, Config{})
	leader.sendPost("/v1/topics/fleet/records?key=copied", "replaced").requireOK()
	for _, query := range queries {
		follower.sendGet("/v1/topics/fleet/latest?key=copied" + query) // It builds the indexes, whatever it finds.
	}
	var records []batch.Record
	for index := uint32(0); int64(len(records)) < limitBytes/8*9/indexedKeyBytes; index++ {
		if key := binary.BigEndian.AppendUint32(nil, index); isKeyMapped(target, key) == (class == mappedKey) {
			records = append(records, batch.Record{Key: key, Value: []byte("value")})
		}
	}
	leader.config.Node.Append(&node.AppendRequest{Group: target.getGroup(), Batch: batch.Build(records), Done: func(node.AppendResult) {}})
	absentKey := "a"
	for isKeyMapped(target, []byte(absentKey)) != (class == mappedKey) {
		absentKey += "a"
	}
	follower.sendGet("/v1/topics/fleet/latest?partition=7&key="+absentKey).requireError(errOverloaded, "memory-limit")
	return leader, follower
}

// ownPartitionQueries index only the partitions that the two partitioners select for the key "copied".
var ownPartitionQueries = []string{
	fmt.Sprint("&partition=", mapKey([]byte("copied"), 100)), fmt.Sprint("&partition=", mapKeyByCRC32([]byte("copied"), 100)),
}

func TestFullIndexOfAnUnrelatedPartitionFailsNoLookup(t *testing.T) {
	for _, queries := range [][]string{{""}, ownPartitionQueries} {
		_, follower := startFullPartition(t, mappedKey, queries...)
		follower.sendGet("/v1/topics/fleet/latest?key=copied").requireOK()
	}
}

func TestFullIndexOfAnUnrelatedPartitionHidesNoNewerRecord(t *testing.T) {
	for class, expected := range map[keyClass]errorKind{mappedKey: errAmbiguousKey, misplacedKey: errOverloaded} {
		leader, follower := startFullPartition(t, class, ownPartitionQueries...)
		leader.sendPost("/v1/topics/fleet/records?key=copied&partition=7", "latest").requireOK()
		follower.sendGet("/v1/topics/fleet/latest?key=copied").requireError(expected, "partition")
	}
}

func TestOnDemandIndexesFindAMisplacedKeyAndReleaseTheirMemory(t *testing.T) {
	_, server := startScriptedLog(t, Limits{KeyIndexBytes: 12 * keyIndexOverheadBytes}) // of 100 partitions
	server.sendPost("/v1/topics/fleet/records?key=copied", "replaced").requireOK()
	server.sendGet("/v1/topics/fleet/latest?key=copied").requireOK()
	server.sendPost("/v1/topics/fleet/records?key=copied&partition=99", "latest").requireOK()
	server.sendGet("/v1/topics/fleet/latest?key=copied").requireError(errAmbiguousKey, "partition 99")
	// The search reaches the partition of the other partitioner, which needs a complete index.
	server.sendGet("/v1/topics/fleet/latest?key=absent&partitioner=murmur2").requireError(errUnknownKey, "has no value")

	indexes := &server.keyIndexes
	var parked []*keyIndex
	require.Eventually(t, func() bool {
		indexes.mutex.Lock()
		defer indexes.mutex.Unlock()
		return indexes.runningOnDemandCount == 0
	}, conditionTimeout, time.Millisecond)
	indexes.mutex.Lock()
	for _, index := range indexes.byGroup {
		if index.queries == nil {
			index.useTime, parked = time.Now().Add(-2*keyIndexLifetime), append(parked, index)
		}
	}
	indexes.mutex.Unlock()
	require.Greater(t, len(parked), 85)
	usedBytes := indexes.usedBytes.Load()
	for _, index := range parked {
		index.dropIfParkedAndExpired()
	}
	require.LessOrEqual(t, indexes.usedBytes.Load(), usedBytes-int64(len(parked))*onDemandIndexBytes)
}

// outageNode reports that one group has no leader and no live voter.
type outageNode struct {
	*scriptedLogNode
	offlineGroup atomic.Uint64
}

func (n *outageNode) GetGroupView(group ids.Group) node.GroupView {
	if group == ids.Group(n.offlineGroup.Load()) {
		return node.GroupView{Leader: ids.NoNode, Voters: []ids.Node{9}}
	}
	return n.scriptedLogNode.GetGroupView(group)
}

func (n *outageNode) IsNodeAlive(id ids.Node) bool { return id != 9 }

func startOutageNode(t *testing.T) (*outageNode, testServer) {
	cluster := newFakeCluster(t)
	cluster.Execute(controller.Command{FinalizeUpgrade: new(version.Cluster5)})
	n := &outageNode{scriptedLogNode: &scriptedLogNode{Node: fakeNode{cluster, 1}}}
	return n, startTestServer(t, Config{Node: n, Limits: Limits{KeyIndexBytes: 16 << 20}})
}

func TestOfflinePartitionHidesNoNewerRecord(t *testing.T) {
	n, server := startOutageNode(t)
	server.sendPost("/v1/topics/fleet/records?key=copied", "replaced").requireOK()
	server.sendPost("/v1/topics/fleet/records?key=copied&partition=7", "latest").requireOK()
	n.offlineGroup.Store(uint64(n.GetCatalog().Topics["fleet"].Groups[7]))
	require.Equal(t, http.StatusServiceUnavailable, server.sendGet("/v1/topics/fleet/latest?key=copied&timeout_ms=1000").status)

	server.sendPost("/v1/topics/fleet/records?key=placed", "value").requireOK()
	server.sendGet("/v1/topics/fleet/latest?key=placed&partitioner=murmur2").requireOK() // It needs no other partition.
}

// The stopped nodes may have added a partition, and have acknowledged an append to it.
func TestLatestRecordNeedsAConfirmedPartitionCountWhileTheMetadataGroupIsDown(t *testing.T) {
	n, server := startOutageNode(t)
	server.sendPost("/v1/topics/events/records?key=a", "old").requireOK()
	n.offlineGroup.Store(uint64(ids.MetadataGroup))
	n.isCatalogUnconfirmed.Store(true)
	server.sendGet("/v1/topics/events/latest?key=a").requireError(errUnavailable, "partition count")
	server.sendGet("/v1/topics/events/latest?key=a&partition=0").requireOK()
}

// If a lookup dropped that index instead, a concurrent search could create the same one before the lookup's retry.
func TestFirstAttemptOfALookupCompletesTheIndexOfASearch(t *testing.T) {
	scripted, server := startScriptedLog(t, Limits{KeyIndexBytes: keyIndexOverheadBytes + 2*onDemandIndexBytes})
	groups := scripted.GetCatalog().Topics["fleet"].Groups
	var keys [2][]byte
	var ownGroups [2]ids.Group
	for index, key := range []string{"copied", "placed"} {
		keys[index], ownGroups[index] = []byte(key), groups[mapKey([]byte(key), len(groups))]
		server.sendPost("/v1/topics/fleet/records?key="+key, "value").requireOK()
	}
	findOffset := func(group ids.Group, key []byte, isOptional bool) (response groupResponse) {
		require.Eventually(t, func() bool {
			response = server.findKeyOffset(group, key, isOptional)
			return !errors.Is(response.err, errKeyIndexBehind)
		}, conditionTimeout, time.Millisecond)
		return response
	}
	for index, group := range ownGroups {
		require.NoError(t, findOffset(group, keys[1-index], true).err)
	}
	response := findOffset(ownGroups[0], keys[0], false)
	require.NoError(t, response.err)
	require.Zero(t, response.offset)

	require.ErrorIs(t, findOffset(ownGroups[1], keys[1], false).err, errKeyIndexMemory)
	require.NoError(t, findOffset(ownGroups[1], keys[0], true).err, "the search keeps its index")
	require.EqualValues(t, keyIndexOverheadBytes+indexedKeyBytes+onDemandIndexBytes, server.keyIndexes.usedBytes.Load())
}
