package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestRetryAfterAKeyReturnsToItsPartition(t *testing.T) {
	r, key := startResizeTest(t, 1), findKey(1, 0)
	r.current.sendSequence(key, 1).requireOK()
	r.resize(2)
	r.current.sendSequence(key, 3).requireOK()
	r.resize(3)
	require.Equal(t, appendResponse{0, 0, 1, true}, decodeResponse[appendResponse](r.current.sendSequence(key, 1)))
	r.current.sendSequence(key, 2).requireError(errSequenceTooOld, "partition 1")
}

// Only the front end's catalog changes here, so no group has been told of the growth yet.
func TestAppendsToTwoPartitionsMayBeReorderedAfterGrowth(t *testing.T) {
	r := startResizeTest(t, 2)
	setGroupCounts := func(current int, previous ...int) {
		catalog := *r.node.Node.GetCatalog()
		topic := *catalog.Topics["events"]
		topic.Groups, topic.PreviousGroupCounts = topic.Groups[:current], previous
		catalog.Topics = map[string]*controller.Topic{"events": &topic}
		r.node.catalog.Store(&catalog)
	}
	setGroupCounts(1)
	r.lagging.sendSequence(findKey(1), 10).requireOK()
	setGroupCounts(2, 1)
	r.lagging.sendSequence(findKey(0), 12).requireOK()
	require.Equal(t, appendResponse{1, 0, 1, false}, decodeResponse[appendResponse](r.lagging.sendSequence(findKey(1), 11)))
}

func TestAppendsToTwoPartitionsMayBeReorderedAcrossASecondGrowth(t *testing.T) {
	r := startResizeTest(t, 1)
	r.resize(2)
	r.current.sendSequence(findKey(0), 12).requireOK()
	r.resize(3)
	for _, server := range []testServer{r.current, r.lagging} { // The second one forwards.
		r.node.catalog.Store(r.node.Node.GetCatalog())
		server.sendSequence(findKey(1, 1), 11).requireOK()
		// These keys mapped to partition 0 when it took sequence 12.
		server.sendSequence(findKey(0, 2), 11).requireError(errSequenceTooOld, "partition 0")
		server.sendSequence(findKey(0, 0), 11).requireError(errSequenceTooOld, "partition 0")
	}
}

func TestRetryFromBeforeTwoGrowthsIsWrittenOnce(t *testing.T) {
	r, movedKey := startResizeTest(t, 1), findKey(1, 1)
	r.current.sendSequence(movedKey, 11).requireOK()
	r.resize(2)
	for sequence := range 10 {
		r.current.sendSequence(findKey(0), 12+sequence).requireOK()
	}
	r.resize(3)
	r.current.sendSequence(movedKey, 10).requireError(errSequenceTooOld, "partition 0")
	r.current.sendSequence(movedKey, 11).requireError(errSequenceTooOld, "partition 0")
	require.Equal(t, appendResponse{1, 0, 1, false}, decodeResponse[appendResponse](r.current.sendSequence(movedKey, 12)))
}

func TestAppendMayStayUnansweredDuringTwoGrowths(t *testing.T) {
	r := startResizeTest(t, 1)
	r.resize(2)
	r.current.sendSequence(findKey(0), 12).requireOK()
	r.resize(3)
	r.resize(4)
	r.current.sendSequence(findKey(1, 1, 1), 11).requireOK()
	// This key mapped to partition 0 when it took sequence 12.
	r.current.sendSequence(findKey(0, 2, 2), 11).requireError(errSequenceTooOld, "partition 0")
}

func TestRetryIsRecognizedAlthoughTheSettingsNowRefuseIt(t *testing.T) {
	const body = `{"records":[{"value":"v","timestamp_ms":5}]}`
	for setting, value := range map[string]string{"message.timestamp.before.max.ms": "1000", "max.message.bytes": "10"} {
		r := startResizeTest(t, 1)
		formatPath := func(sequence int) string { return formatProducerPath("batches", "&key=k", sequence, conditionTimeout) }
		for sequence := range 2 {
			r.current.sendPost(formatPath(sequence), body).requireOK()
		}
		r.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{setting: value}}})
		r.node.catalog.Store(r.node.Node.GetCatalog())
		for _, server := range []testServer{r.current, r.lagging} {
			require.Contains(t, server.sendPost(formatPath(2), body).body, `"unwritten"`)
			require.Contains(t, server.sendPost(formatPath(1), `{"records":[{"value":"other","timestamp_ms":5}]}`).body, `"unwritten"`)
			for sequence := range 2 {
				require.Equal(t, appendResponse{0, int64(sequence), 1, true}, decodeResponse[appendResponse](server.sendPost(formatPath(sequence), body)))
			}
		}
	}
}
