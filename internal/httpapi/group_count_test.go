package httpapi

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/loop"
	"pacelog/internal/node"
	"pacelog/internal/storage/vfs/memfs"
	"pacelog/internal/transport/transporttest"
)

// laggingNode is a second node whose catalog the test sets. It forwards every request.
type laggingNode struct {
	*node.Node
	catalog atomic.Pointer[controller.Catalog]
}

func (n *laggingNode) GetID() ids.Node                 { return 2 }
func (n *laggingNode) GetCatalog() *controller.Catalog { return n.catalog.Load() }

// resizeTest is a real node with the topic "events", behind a current and a lagging front end.
type resizeTest struct {
	t                *testing.T
	node             *laggingNode
	current, lagging testServer
}

func startResizeTest(t *testing.T, groupCount int) *resizeTest {
	eventLoop, err := loop.NewRealtime()
	require.NoError(t, err)
	n, err := node.Open(node.Config{ID: 1, Rack: "rack", DataDirectory: "/", MemoryLimitBytes: 64 << 20}, node.Environment{
		Loop: eventLoop, FS: memfs.New(1), Network: transporttest.EmptyNetwork{}, Random: rand.New(rand.NewPCG(1, 0)), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	r := &resizeTest{t: t, node: &laggingNode{Node: n}}
	t.Cleanup(func() {
		stopped := make(chan error)
		n.Stop(func(err error) { stopped <- err })
		require.NoError(t, <-stopped)
		eventLoop.Close()
	})
	r.awaitCall(func(done func(error)) { n.InitCluster(conditionTimeout, done) })
	r.execute(controller.Command{CreateTopic: &controller.CreateTopic{Name: "events", GroupCount: groupCount, ReplicaCount: 1}})
	r.node.catalog.Store(n.GetCatalog())
	r.current, r.lagging = startTestServer(t, Config{Node: n}), startTestServer(t, Config{Node: r.node})
	return r
}

func (r *resizeTest) awaitCall(start func(done func(error))) {
	result, err := node.Await(r.t.Context(), start)
	require.NoError(r.t, err)
	require.NoError(r.t, result)
}

func (r *resizeTest) execute(command controller.Command) {
	r.awaitCall(func(done func(error)) { r.node.Execute(command, conditionTimeout, done) })
}

func (r *resizeTest) resize(groupCount int) {
	r.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", GroupCount: groupCount}})
}

// findKey returns a key that maps to the given partitions with 2, 3 and more groups.
func findKey(partitions ...int) string {
	for number := 0; ; number++ {
		key, isMatch := fmt.Sprint("key", number), true
		for index, expected := range partitions {
			isMatch = isMatch && mapKey([]byte(key), index+2) == expected
		}
		if isMatch {
			return key
		}
	}
}

func formatProducerPath(route, parameters string, sequence int, timeout time.Duration) string {
	return fmt.Sprintf("/v1/topics/events/%s?producer=truck&sequence=%d&timeout_ms=%d%s", route, sequence, timeout.Milliseconds(), parameters)
}

func (s testServer) sendSequence(key string, sequence int) testResponse {
	return s.sendPost(formatProducerPath("records", "&key="+key, sequence, conditionTimeout), "value")
}

func TestRetryAcrossNewGroupsIsWrittenOnce(t *testing.T) {
	r, key := startResizeTest(t, 2), findKey(1, 2, 3)
	requireAppend := func(server testServer, sequence int, expected appendResponse) {
		t.Helper()
		require.Equal(t, expected, decodeResponse[appendResponse](server.sendSequence(key, sequence)))
	}
	getProducer := func() producerResponse {
		return decodeResponse[producerResponse](r.current.sendGet("/v1/topics/events/producers/truck?timeout_ms=30000&key=" + key))
	}
	for sequence := range 7 {
		requireAppend(r.lagging, sequence, appendResponse{1, int64(sequence), 1, false})
	}
	requireAppend(r.lagging, 7, appendResponse{1, 7, 1, false})
	r.resize(3)
	// The new group has no record of the producer yet, so only the resize can have fenced the previous one.
	r.lagging.sendPost(formatProducerPath("records", "&key="+key, 8, time.Millisecond), "value").requireError(errStaleGroupCount, "group count")
	requireAppend(r.current, 7, appendResponse{1, 7, 1, true})
	require.Equal(t, producerResponse{"truck", 1, 0, 7, 7}, getProducer())
	requireAppend(r.current, 8, appendResponse{2, 0, 1, false})
	require.Equal(t, producerResponse{"truck", 2, 0, 8, 0}, getProducer())

	refusal := r.lagging.sendPost(formatProducerPath("records", "&key="+key, 8, time.Millisecond), "value").requireError(errStaleGroupCount, "group count")
	require.Equal(t, "unwritten", refusal.Outcome)
	r.lagging.sendGet("/v1/topics/events/producers/truck?timeout_ms=1&key="+key).requireError(errStaleGroupCount, "group count")
	time.AfterFunc(100*time.Millisecond, func() { r.node.catalog.Store(r.node.Node.GetCatalog()) })
	requireAppend(r.lagging, 8, appendResponse{2, 0, 1, true})

	r.resize(4)
	requireAppend(r.current, 9, appendResponse{3, 0, 1, false})
	requireAppend(r.current, 8, appendResponse{2, 0, 1, true})
	requireAppend(r.current, 6, appendResponse{1, 6, 1, true})
	r.current.sendSequence(key, 1).requireError(errSequenceTooOld, "partition 1")
	r.current.sendPost(formatProducerPath("records", "&key="+key, 7, conditionTimeout), "other").requireError(errSequenceConflict, "partition 1")
	r.current.sendPost(formatProducerPath("records", "&epoch=1&key="+key, 0, conditionTimeout), "replacement device").requireOK()
}

func TestRetryOfABatchWhoseKeysWereSeparated(t *testing.T) {
	r := startResizeTest(t, 2)
	body := fmt.Sprintf(`{"records": [{"key": %q, "value": "a"}, {"key": %q, "value": "b"}]}`, findKey(0, 0), findKey(0, 2))
	r.current.sendPost(formatProducerPath("batches", "", 1, conditionTimeout), body).requireOK()
	r.resize(3)
	require.Equal(t, appendResponse{0, 0, 2, true}, decodeResponse[appendResponse](r.current.sendPost(formatProducerPath("batches", "", 1, conditionTimeout), body)))
	r.current.sendPost(formatProducerPath("batches", "", 2, conditionTimeout), body).requireError(errInvalid, "atomic within one partition")
}

func TestProducerWithoutAKeyStaysInItsPartition(t *testing.T) {
	r := startResizeTest(t, 1)
	sendSequence := func(sequence int) appendResponse {
		return decodeResponse[appendResponse](r.current.sendPost(formatProducerPath("records", "", sequence, conditionTimeout), "value"))
	}
	sendSequence(1)
	r.resize(3)
	require.Equal(t, appendResponse{0, 0, 1, true}, sendSequence(1))
	require.Equal(t, appendResponse{0, 1, 1, false}, sendSequence(2))
}

// Both attempts of every append race with each other and with the changes, through catalogs that differ.
func TestConcurrentAttemptsAcrossNewGroupsAreWrittenOnce(t *testing.T) {
	const producerCount, finalGroupCount = 8, 6
	r := startResizeTest(t, 2)
	var sentCount atomic.Int64
	var isDone atomic.Bool
	var producers sync.WaitGroup
	for index := range producerCount {
		producers.Go(func() {
			for sequence := 0; !isDone.Load(); sequence++ {
				path := fmt.Sprintf("/v1/topics/events/records?producer=p%d&key=k%d&sequence=%d&timeout_ms=30000", index, index, sequence)
				var attempts sync.WaitGroup
				var first, second testResponse
				attempts.Go(func() { first = r.current.sendPost(path, "value") })
				attempts.Go(func() { second = r.lagging.sendPost(path, "value") })
				attempts.Wait()
				assert.Equal(t, [2]int{200, 200}, [2]int{first.status, second.status}, first.body+second.body)
				sentCount.Add(1)
			}
		})
	}
	for groupCount := 3; groupCount <= finalGroupCount; groupCount++ {
		r.resize(groupCount)
		time.Sleep(100 * time.Millisecond)
		r.node.catalog.Store(r.node.Node.GetCatalog())
		expectedCount := sentCount.Load() + 5*producerCount
		assert.Eventually(t, func() bool { return sentCount.Load() >= expectedCount }, conditionTimeout, pollInterval)
	}
	isDone.Store(true)
	producers.Wait()
	var writtenCount int64
	for index := range finalGroupCount {
		writtenCount += decodeResponse[struct {
			LogEnd int64 `json:"log_end"`
		}](r.current.sendGet(fmt.Sprintf("/v1/topics/events/partitions/%d/records?offset=end&timeout_ms=30000", index))).LogEnd
	}
	require.Equal(t, sentCount.Load(), writtenCount)
}
