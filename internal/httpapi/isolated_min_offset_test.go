package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
)

func TestIsolatedNodeServesAnAppliedMinOffset(t *testing.T) {
	const path = readPath + "?consistency=local&min_offset=0"
	cluster := newFakeCluster(t)
	server := cluster.startServer(1, Config{})
	appended := decodeResponse[struct {
		appendResponse
		TopicID string `json:"topic_id"`
	}](server.sendPost(appendPath, "v"))

	cluster.confirmCatalog.Store(new(func() bool { return false }))
	cluster.update(func() { cluster.leader = ids.NoNode })
	cluster.arePeersSilent.Store(true)
	require.Contains(t, server.sendGet(path+"&topic_id="+appended.TopicID).requireOK(), `"value":"v"`)
	// The node sees the same if the offset is from a successor of its topic.
	server.sendGet(path).requireError(errUnavailable, "no leader has confirmed")
	server.sendGet(path+"&topic_id=0123456789abcdef0123456789abcdef").requireError(errUnavailable, "may not have loaded")
}
