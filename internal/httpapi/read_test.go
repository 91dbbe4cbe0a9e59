package httpapi

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

type testPage struct {
	pageLabel
	Records []struct {
		Offset      int64
		Value       string
		ValueBase64 []byte `json:"value_base64"`
	}
}

func TestRecordsRoundTripExactly(t *testing.T) {
	_, follower := newFakeCluster(t).startLeaderAndFollower()
	records := []string{
		`"timestamp_ms":5,"key":"é\n","value":"<b>\"😀\"</b>"`,
		`"timestamp_ms":0,"key":"","value":null`,
		`"timestamp_ms":7,"key":null,"value":""`,
		`"timestamp_ms":8,"key_base64":"/w==","value_base64":"AAE=","headers":[{"key":"a","value":null},{"key":"a","value_base64":"gA=="}]`,
	}
	response := decodeResponse[appendResponse](follower.sendPost(batchPath, "\uFEFF{\"records\":[{"+strings.Join(records, "},\r\n{")+"}]}\n"))
	require.Equal(t, appendResponse{RecordCount: 4}, response)
	page := follower.sendGet(readPath).requireOK()
	for offset, record := range records {
		require.Contains(t, page, fmt.Sprintf(`{"offset":%d,%s}`, offset, record))
	}

	binary := make([]byte, 300_000)
	for index := range binary {
		binary[index] = byte(index * 7)
	}
	follower.sendPost(appendPath, string(binary)).requireOK()
	require.Equal(t, binary, decodeResponse[testPage](follower.sendGet(readPath + "?offset=4")).Records[0].ValueBase64)
	require.Contains(t, follower.sendGet(readPath+"?offset=1&limit=1&encoding=base64").requireOK(), `"key_base64":"","value_base64":null`)
}

func TestPagesStopInsideABatchAndCarryTheirLabel(t *testing.T) {
	cluster := newFakeCluster(t)
	_, follower := cluster.startLeaderAndFollower()
	follower.sendPost(batchPath, `{"records":[{"value":"a"},{"value":"b"},{"value":"c"},{"value":"d"}]}`).requireOK()
	cluster.update(func() { cluster.compactionPoint = 2 })

	topicID := formatTopicID(cluster.GetCatalog().Topics["events"])
	page := decodeResponse[testPage](follower.sendGet(readPath + "?offset=1&limit=2"))
	require.Equal(t, pageLabel{TopicID: topicID, NextOffset: 3, IsCompacted: true, Node: 1, IsLeader: true, Term: 4, AppliedIndex: 2, LogEnd: 4, StableEnd: 4, CompactionPoint: 2}, page.pageLabel)
	require.Len(t, page.Records, 2)
	require.Equal(t, "b", page.Records[0].Value)

	page = decodeResponse[testPage](follower.sendGet(readPath + "?offset=2&max_bytes=1&consistency=local"))
	require.Equal(t, pageLabel{TopicID: topicID, NextOffset: 3, Node: 2, Term: 4, AppliedIndex: 2, LogEnd: 4, StableEnd: 4, CompactionPoint: 2}, page.pageLabel)

	require.Empty(t, decodeResponse[testPage](follower.sendGet(readPath+"?offset=end")).Records)
	follower.sendGet(readPath+"?offset=5").requireError(errOffsetOutOfRange, "offset 5 is outside")
	follower.sendGet(readPath+"?consistency=eventual").requireError(errInvalid, "linearizable, local")
	follower.sendGet("/v1/topics/events/partitions/first/records").requireError(errInvalid, `partition is "first"`)
}

func TestLocalReadReportsTheLeaderRole(t *testing.T) {
	cluster := newFakeCluster(t)
	leader, _ := cluster.startLeaderAndFollower()
	for _, server := range []testServer{leader, cluster.startServer(4, Config{})} {
		require.True(t, decodeResponse[testPage](server.sendGet(readPath+"?consistency=local")).IsLeader)
	}
}

func TestOnlyLocalReadsWorkWithoutALeader(t *testing.T) {
	cluster := newFakeCluster(t)
	leader, follower := cluster.startLeaderAndFollower()
	leader.sendPost(appendPath, "a").requireOK()
	cluster.update(func() { cluster.leader = ids.NoNode })
	follower.sendGet(readPath+"?timeout_ms=20").requireError(errNoLeader, "no leader")
	follower.sendGet(readPath + "?consistency=local&min_offset=0").requireOK()
	follower.sendGet(readPath+"?consistency=local&min_offset=1&timeout_ms=20").requireError(errReplicaBehind, "min_offset 1")

	withoutReplica := cluster.startServer(4, Config{})
	require.Equal(t, ids.Node(1), decodeResponse[testPage](withoutReplica.sendGet(readPath+"?consistency=local")).Node)
}

type eventStream struct {
	t      *testing.T
	reader *bufio.Reader
}

func (s testServer) openTail(query string, headers ...string) eventStream {
	response := s.openRequest(http.MethodGet, tailPath+query, "", headers...)
	s.t.Cleanup(func() { response.Body.Close() })
	require.Equal(s.t, "text/event-stream", response.Header.Get("Content-Type"))
	return eventStream{s.t, bufio.NewReader(response.Body)}
}

func (s eventStream) requireEvent(pattern string) {
	s.t.Helper()
	var event string
	for !strings.HasSuffix(event, "\n\n") {
		line, err := s.reader.ReadString('\n')
		require.NoError(s.t, err)
		event += line
	}
	require.Regexp(s.t, pattern, event)
}

func TestTailFollowsAndResumes(t *testing.T) {
	cluster := newFakeCluster(t)
	leader, follower := cluster.startLeaderAndFollower()
	leader.sendPost(appendPath, "old").requireOK()
	stream := follower.openTail("")
	stream.requireEvent(`^id: 0\nevent: position\ndata: .*"next_offset":1,`)

	leader.sendPost(appendPath, "line\n\nevent: failure\r").requireOK()
	stream.requireEvent(`^id: 1\ndata: \{"offset":1,.*"value":"line\\n\\nevent: failure\\r"\}\n\n$`)
	stream.requireEvent(`^id: 1\nevent: position\n`)

	cluster.update(func() { cluster.leader = 2 })
	follower.sendPost(appendPath, "after the election").requireOK()
	stream.requireEvent(`^id: 2\ndata: .*after the election`)

	leader.openTail("?offset=start", "Last-Event-ID", "1").requireEvent(`^id: 2\n`)
	leader.openTail("", "Last-Event-ID", "-1").requireEvent(`^id: 0\ndata: .*"old"`)
	leader.sendGet(tailPath+"?offset=9").requireError(errOffsetOutOfRange, "offset 9")
}

func TestPageReachesItsLimitWhateverTheSizeOfItsRecords(t *testing.T) {
	_, follower := newFakeCluster(t).startLeaderAndFollower()
	const recordCount = 12
	for index := range recordCount {
		follower.sendPost(appendPath, strings.Repeat("v", 1+index%3*20*estimatedRecordBytes)).requireOK()
	}
	for _, limit := range []int{1, 2, 5, recordCount, recordCount + 1} {
		page := decodeResponse[testPage](follower.sendGet(fmt.Sprintf("%s?limit=%d", readPath, limit)))
		require.Len(t, page.Records, min(limit, recordCount))
		require.EqualValues(t, len(page.Records), page.NextOffset)
	}
}
