package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutdatedNodeAppendsNoUnnamedRecordToThePreviousPartitionOfItsKey(t *testing.T) {
	t.Parallel()
	r, key := startResizeTest(t, 2), findKey(1, 2)
	path := "/v1/topics/events/records?key=" + key + "&timeout_ms="
	require.Equal(t, 1, decodeResponse[appendResponse](r.lagging.sendPost(path+"30000", "value")).Partition)
	r.resize(3)
	refusal := r.lagging.sendPost(path+"1", "value").requireError(errStaleGroupCount, "group count")
	require.Equal(t, "unwritten", refusal.Outcome)
	require.Equal(t, 2, decodeResponse[appendResponse](r.current.sendPost(path+"30000", "value")).Partition)
}
