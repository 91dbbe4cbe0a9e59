package httpapi

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
	"pacelog/internal/replica"
)

const (
	appendPath = "/v1/topics/events/records"
	batchPath  = "/v1/topics/events/batches"
	readPath   = "/v1/topics/events/partitions/0/records"
	tailPath   = "/v1/topics/events/partitions/0/tail"
)

func TestKeysMapAsInKafka(t *testing.T) {
	server := newFakeCluster(t).startServer(1, Config{})
	// The hashes are those of Kafka's own test of murmur2.
	for key, hash := range map[string]int32{"21": -973932308, "foobar": -790332482, "a-little-bit-long-string": -985981536, "abc": 479470107} {
		expected := int(hash&0x7fffffff) % 100
		response := decodeResponse[appendResponse](server.sendPost("/v1/topics/fleet/records?key="+url.QueryEscape(key), "v"))
		require.Equal(t, expected, response.Partition, key)
		described := decodeResponse[topicResponse](server.sendGet("/v1/topics/fleet?key=" + url.QueryEscape(key)))
		require.Equal(t, []partitionResponse{{Partition: expected, Leader: 1, Replicas: []ids.Node{1, 2, 3}}}, described.Partitions)
	}
	require.Equal(t, 7, decodeResponse[appendResponse](server.sendPost("/v1/topics/fleet/records?key=abc&partition=7", "v")).Partition)
}

func TestInvalidAppendsAreRefusedUnwritten(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	for _, test := range []struct {
		path, body string
		expected   errorKind
		message    string
	}{
		{"/v1/topics/missing/records", "v", errUnknownTopic, `"missing"`},
		{"/v1/topics/__consumer_offsets/records", "v", errForbidden, "internal"},
		{"/v1/topics/fleet/records", "v", errInvalid, "index 0: the record has no key"},
		{"/v1/topics/fleet/records?key=a", strings.Repeat("v", 2000), errTooLarge, "max.message.bytes"},
		{"/v1/topics/fleet/records?producer=p&sequence=1", "v", errInvalid, "needs a key or a partition"},
		{"/v1/topics/fleet/batches", `{"records":[{"key":"21","value":""},{"key":"abc","value":""}]}`, errInvalid, `key "abc" of record 1`},
		{appendPath + "?partition=1", "v", errUnknownPartition, "0 to 0, not 1"},
		{appendPath + "?partition=-1", "v", errInvalid, `partition is "-1"`},
		{appendPath + "?produser=p", "v", errInvalid, `unknown parameter "produser"`},
		{appendPath + "?producer=p", "v", errInvalid, "together"},
		{appendPath + "?sequence=1", "v", errInvalid, "together"},
		{appendPath + "?producer=&sequence=1", "v", errInvalid, "1 to 128 bytes"},
		{appendPath + "?producer=p&sequence=1.5", "v", errInvalid, `sequence is "1.5"`},
		{appendPath + "?key=a&key=b", "v", errInvalid, "2 times"},
		{appendPath + "?key=a&key_base64=YQ==", "v", errInvalid, "not both"},
		{appendPath + "?key_base64=++8=", "v", errInvalid, "%2B"},
		{appendPath + "?key=%zz", "v", errInvalid, "malformed query"},
		{batchPath, ``, errInvalid, "EOF"},
		{batchPath, `[]`, errInvalid, "expected {"},
		{batchPath, `{"records":[]}`, errInvalid, "empty"},
		{batchPath, `{"records":[{"value":"a"}]}{"records":[{"value":"b"}]}`, errInvalid, "continues"},
		{batchPath, `{"records":[{"value":"a"},{"key":"k"}]}`, errInvalid, `"/records/1": the record needs value`},
		{batchPath, `{"records":[{"value":{"speed":1}}]}`, errInvalid, "as a string"},
		{batchPath, `{"records":[{"value":"a","value_base64":"YQ=="}]}`, errInvalid, "both"},
		{batchPath, `{"records":[{"value":"a","value":"b"}]}`, errInvalid, "duplicate"},
		{batchPath, `{"records":[{"value":"a","Key":"k"}]}`, errInvalid, `"/records/0/Key": unknown member`},
		{batchPath, `{"records":[{"value":"\ud800"}]}`, errInvalid, "surrogate"},
		{batchPath, "{\"records\":[{\"value\":\"\xff\"}]}", errInvalid, "UTF-8"},
		{batchPath, `{"records":[{"value_base64":"!"}]}`, errInvalid, "base64"},
		{batchPath, `{"records":[{"value":"","timestamp_ms":-1}]}`, errInvalid, "non-negative"},
		{batchPath, `{"records":[{"value":"","headers":[{"value":""}]}]}`, errInvalid, "header needs a key"},
		{batchPath, `{"records":[` + strings.Repeat(`{"value":""},`, maxBatchRecords) + `{"value":""}]}`, errTooLarge, "50000 records"},
		{batchPath, `{"records":[{"value":"","headers":[` + strings.Repeat(`{"key":"","value":""},`, batch.MaxHeaderCount) + `{}]}]}`, errInvalid, "65536 headers"},
		{strings.Split(batchPath, "?")[0] + "?key=" + strings.Repeat("k", 8000), `{"records":[` + strings.Repeat(`{"value":""},`, 999) + `{"value":""}]}`, errTooLarge, "keys and values have 8000000 bytes"},
	} {
		require.Equal(t, "unwritten", server.sendPost(test.path, test.body).requireError(test.expected, test.message).Outcome)
	}
	server.sendPost(appendPath, "v", "Content-Encoding", "br").requireError(errContentEncoding, "br")
	require.Empty(t, cluster.appendRequests)
}

func TestErrorsSayWhetherTheAppendMayBeWritten(t *testing.T) {
	const named = "&producer=p&sequence=1"
	for _, test := range []struct {
		name, query string
		errors      []error
		expected    errorKind
		outcome     string
		isRetried   bool
	}{
		{"overload", "", []error{node.ErrOverloaded}, errOverloaded, "unwritten", false},
		{"full disk", "", []error{node.ErrDiskFull}, errDiskFull, "unwritten", false},
		{"long election", "", []error{node.ErrNotLeader}, errNoLeader, "unwritten", true},
		{"timeout without a producer", "", []error{node.ErrOutcomeUnknown, nil}, errTimeout, "unknown", false},
		{"refusal after a timeout", named, []error{node.ErrOutcomeUnknown, node.ErrOverloaded}, errOverloaded, "unknown", true},
		{"conflict", named, []error{replica.ErrSequenceConflict}, errSequenceConflict, "unwritten", false},
		{"unexpected error", "", []error{errors.New("surprise")}, errInternal, "unknown", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			leader, follower := cluster.startLeaderAndFollower()
			for _, server := range []testServer{leader, follower} {
				cluster.update(func() { cluster.appendErrors, cluster.appendRequests = test.errors, nil })
				response := server.sendPost(appendPath+"?timeout_ms=1000"+test.query, "v").requireError(test.expected, "partition 0")
				require.Equal(t, test.outcome, response.Outcome)
				cluster.update(func() { require.Equal(t, test.isRetried, len(cluster.appendRequests) > 1) })
			}
		})
	}
}

func TestNamedAppendLeavesADeadLeaderAtOnce(t *testing.T) {
	cluster := newFakeCluster(t)
	_, follower := cluster.startLeaderAndFollower()
	cluster.update(func() { cluster.unreachableNode = 1 })
	responses := make(chan testResponse)
	go func() { responses <- follower.sendPost(appendPath+"?producer=p&sequence=1&timeout_ms=30000", "v") }()
	require.Eventually(t, func() (isSent bool) {
		cluster.update(func() { isSent = cluster.callCount > 0 })
		return isSent
	}, conditionTimeout, pollInterval)
	cluster.update(func() { cluster.leader = 2 })
	(<-responses).requireOK()
}

func TestAppendToADeletedTopicStopsRetrying(t *testing.T) {
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	cluster.update(func() { cluster.appendErrors = []error{node.ErrUnknownGroup} })
	responses := make(chan testResponse)
	go func() { responses <- server.sendPost(appendPath+"?timeout_ms=30000", "v") }()
	require.Eventually(t, func() (isSent bool) {
		cluster.update(func() { isSent = len(cluster.appendRequests) > 0 })
		return isSent
	}, conditionTimeout, pollInterval)
	cluster.Execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "events"}})
	(<-responses).requireError(errUnknownTopic, "was deleted")
}

func TestRetryHasTheSameFingerprintOnEitherEndpointAndNode(t *testing.T) {
	cluster := newFakeCluster(t)
	leader, follower := cluster.startLeaderAndFollower()
	const query = "?key=k&producer=truck&epoch=3&sequence=9"
	leader.sendPost(appendPath+query, "v").requireOK()
	follower.sendPost(batchPath+query, `{"records":[{"value_base64":"dg=="}]}`).requireOK()
	expected := &replica.NamedProducer{Name: "truck", Epoch: 3, Sequence: 9, Fingerprint: 0x731ca759955c4e79, GroupCount: 1}
	require.Len(t, cluster.appendRequests, 2)
	for _, request := range cluster.appendRequests {
		require.Equal(t, expected, request.Producer, "fingerprints are stored, so they cannot change")
	}
}

func TestFingerprintSeparatesFields(t *testing.T) {
	a, b := []byte("a"), []byte("b")
	seen := map[uint64]string{}
	for _, records := range [][]batch.Record{
		{{}}, {{}, {}}, {{Key: []byte{}}}, {{Value: []byte{}}}, {{Key: a}}, {{Value: a}}, {{Key: a, Value: b}}, {{Value: []byte("ab")}},
		{{Value: a}, {Value: b}}, {{Value: b}, {Value: a}}, {{Timestamp: 1}}, {{Headers: []batch.Header{{}}}},
		{{Headers: []batch.Header{{Key: "a"}}}}, {{Headers: []batch.Header{{Value: a}}}},
	} {
		fingerprint := computeFingerprint(records)
		require.NotContains(t, seen, fingerprint, "%v equals %s", records, seen[fingerprint])
		seen[fingerprint] = fmt.Sprint(records)
	}
}
