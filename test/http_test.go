package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/loadgen/httpdriver"
	"pacelog/test/testcluster"
)

func TestHTTPAndKafkaShareKeysAndBytes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 4}) // one node has no replica of each group
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 7})
	caller := newHTTPCaller(t, cluster)
	client := cluster.NewKafkaClient(kgo.ConsumeTopics("events"), kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	values := map[string][]byte{}
	for index, size := range []int{0, 1, 100, 1000, 70_000, 900_000, 100, 100} {
		key, value, node := fmt.Sprintf("truck-%d", index), make([]byte, size), ids.Node(index%4+1)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value[:size/2]) // the other half compresses
		values[key] = value
		produced, err := client.ProduceSync(t.Context(), &kgo.Record{Topic: "events", Key: []byte(key), Value: value}).First()
		require.NoError(t, err)
		appended := caller.sendUntilAnswered(node, "POST events/records?sequence=0&producer="+key+"&key="+key, string(value), "")
		require.Equal(t, produced.Partition, appended.Partition)
		require.Equal(t, produced.Offset+1, appended.Offset)

		for _, consistency := range []string{"linearizable", fmt.Sprintf("local&min_offset=%d", appended.Offset)} {
			for offset := produced.Offset; offset <= appended.Offset; offset++ {
				page := caller.sendUntilAnswered(node, fmt.Sprintf("GET events/partitions/%d/records?encoding=base64&limit=1&offset=%d&consistency=%s",
					produced.Partition, offset, consistency), "", "")
				require.Len(t, page.Records, 1)
				require.Equal(t, value, page.Records[0].ValueBase64)
				require.Equal(t, appended.Offset+1, page.LogEnd)
				require.NotZero(t, page.AppliedIndex)
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	for recordCount := 0; recordCount < 2*len(values); {
		fetches := client.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		for record := range fetches.RecordsAll() {
			require.Equal(t, values[string(record.Key)], record.Value)
			recordCount++
		}
	}
}

func TestNamedProducerSurvivesFailoverAndRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	caller := newHTTPCaller(t, cluster)
	leader := cluster.WaitForLeader("events:0")
	follower := leader%3 + 1
	appendValue := func(epoch, sequence int, value, expectedCode string) httpReply {
		return caller.sendUntilAnswered(follower, fmt.Sprintf("POST events/records?producer=truck&epoch=%d&sequence=%d", epoch, sequence), value, expectedCode)
	}
	caller.sendUntilAnswered(follower, "GET events/producers/truck", "", "unknown_producer")
	for index := range 10 {
		require.EqualValues(t, index, appendValue(0, 10*index, fmt.Sprint(index), "").Offset)
	}
	checkState := func() {
		last := caller.sendUntilAnswered(follower, "GET events/producers/truck", "", "")
		require.Equal(t, [3]int64{0, 90, 9}, [3]int64{last.Epoch, last.Sequence, last.Offset})
		require.Equal(t, httpReply{Status: http.StatusOK, Offset: 8, IsDuplicate: true}, appendValue(0, 80, "8", ""))
		appendValue(0, 90, "other content", "sequence_conflict")
		appendValue(0, 0, "0", "sequence_too_old")
		appendValue(0, 85, "skipped", "sequence_too_old")
	}
	checkState()
	cluster.Kill(leader)
	checkState()
	cluster.Restart(1, 2, 3)
	checkState()

	require.EqualValues(t, 10, appendValue(1, 0, "replacement device", "").Offset)
	appendValue(0, 100, "old device", "fenced_epoch")
	require.Len(t, caller.sendUntilAnswered(follower, "GET events/partitions/0/records?min_offset=10", "", "").Records, 11)
}

func TestHTTPWithoutAMajority(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	caller := newHTTPCaller(t, cluster)
	leader := cluster.WaitForLeader("events:0")
	others := []ids.Node{leader%3 + 1, (leader+1)%3 + 1}
	caller.sendUntilAnswered(leader, "POST events/records?producer=p&sequence=1", "first", "")
	caller.sendUntilAnswered(leader, "GET events/partitions/0/records?consistency=local&min_offset=0", "", "")

	cluster.Kill(others...)
	inDoubt := caller.send(leader, "POST events/records?timeout_ms=300", "in doubt")
	require.Equal(t, http.StatusServiceUnavailable, inDoubt.Status)
	caller.waitForCode(leader, "GET events/partitions/0/records?timeout_ms=100", "no_leader")
	refused := caller.send(leader, "POST events/records?timeout_ms=100", "refused")
	require.Equal(t, [2]string{"no_leader", "unwritten"}, [2]string{refused.Code, refused.Outcome})
	local := caller.sendUntilAnswered(leader, "GET events/partitions/0/records?consistency=local", "", "")
	require.Equal(t, leader, local.Node)
	require.Len(t, local.Records, 1)
	require.Equal(t, "replica_behind", caller.send(leader, "GET events/partitions/0/records?consistency=local&min_offset=1&timeout_ms=100", "").Code)

	cluster.Restart(others...)
	cluster.WaitUntilHealthy()
	for _, record := range caller.sendUntilAnswered(leader, "GET events/partitions/0/records?offset=1", "", "").Records {
		require.Equal(t, [2]string{"in doubt", "unknown"}, [2]string{record.Value, inDoubt.Outcome})
	}
}

func TestHTTPReadSaysThatItsRangeWasCompacted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "state", GroupCount: 1, Config: map[string]string{"cleanup.policy": "compact"}})
	caller := newHTTPCaller(t, cluster)
	for sequence := range 20 {
		caller.sendUntilAnswered(1, fmt.Sprintf("POST state/records?key=k&producer=p&sequence=%d", sequence), fmt.Sprint(sequence), "")
	}
	require.False(t, caller.sendUntilAnswered(2, "GET state/partitions/0/records", "", "").IsCompacted)
	cluster.WaitUntil("compaction has removed records", func(ctx context.Context) error {
		if _, err := cluster.GetClient().CompactTopic(ctx, "state", api.CompactRequest{RetainBytes: new(int64)}); err != nil {
			return err
		}
		page := caller.sendUntilAnswered(2, "GET state/partitions/0/records", "", "")
		if len(page.Records) == 0 || page.Records[0].Offset == 0 {
			return fmt.Errorf("the page has %d records", len(page.Records))
		}
		require.True(t, page.IsCompacted)
		require.Equal(t, "19", page.Records[0].Value)
		return nil
	})
	require.False(t, caller.sendUntilAnswered(2, "GET state/partitions/0/records?offset=end", "", "").IsCompacted)
}

func TestHTTPReadBelowTheLogStart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "events", GroupCount: 1})
	caller := newHTTPCaller(t, cluster)
	caller.sendUntilAnswered(1, "POST events/batches?producer=p&sequence=1", `{"records": [{"value": "a"}, {"value": "b"}]}`, "")
	deleted, err := kadm.NewClient(cluster.NewKafkaClient()).DeleteRecords(t.Context(), kadm.Offsets{"events": {0: {Topic: "events", At: 1}}})
	require.NoError(t, errors.Join(err, deleted.Error()))
	for node := ids.Node(1); node <= 3; node++ {
		for _, consistency := range []string{"linearizable", "local"} {
			line := "GET events/partitions/0/records?consistency=" + consistency
			caller.waitForCode(node, line+"&offset=0", "offset_out_of_range")
			page := caller.sendUntilAnswered(node, line, "", "")
			require.Len(t, page.Records, 1)
			require.Equal(t, "b", page.Records[0].Value)
		}
	}
}

// The verifier checks the tailed and the replayed records against every acknowledgement and refusal.
func TestHTTPLoadLosesNothingAcrossFailures(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.CreateTopic(api.CreateTopicRequest{Name: "load", GroupCount: 6})
	driver, err := httpdriver.Open(t.Context(), httpdriver.Config{Topic: "load", URLs: []string{cluster.GetURL(1), cluster.GetURL(2), cluster.GetURL(3)}})
	require.NoError(t, err)
	defer driver.Close()
	runner, err := loadgen.Start(t.Context(), driver, loadgen.Config{
		Workloads: []loadgen.Workload{{Rate: 200, KeyCount: 36}}, TailCount: 1, Verify: true, Timeout: testcluster.Timeout, ReadTimeout: testcluster.Timeout,
	})
	require.NoError(t, err)
	defer runner.Close()
	waitForAppends := func() {
		getCount := func() int64 { return runner.GetResult().Series[0].GetTotal().AcknowledgedCount }
		expectedCount := getCount() + 300
		require.Eventually(t, func() bool { return getCount() >= expectedCount }, testcluster.Timeout, 50*time.Millisecond)
	}
	for _, stopNode := range []func(...ids.Node){cluster.Kill, cluster.Terminate} {
		waitForAppends()
		leader := cluster.WaitForLeader("load:0")
		stopNode(leader)
		waitForAppends()
		cluster.Restart(leader)
		cluster.WaitUntilHealthy()
	}
	result, err := runner.Finish(t.Context())
	require.NoError(t, err)
	require.NoError(t, result.Verification.Err())
	require.Zero(t, result.Series[0].GetTotal().Summarize().FailedCount, result.FormatSummary())
	t.Log(result.FormatSummary())
}
