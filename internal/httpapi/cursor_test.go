package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node"
)

// truncatingNode deletes offset 0 between a lookup and a read.
type truncatingNode struct{ fakeNode }

func (n truncatingNode) Read(request *node.ReadRequest) {
	done := request.Done
	request.Done = func() {
		request.Groups[0].Position.LogStart = 1
		done()
	}
	n.fakeNode.Read(request)
}

func TestReadFromStartFollowsTheLogStart(t *testing.T) {
	server := startTestServer(t, Config{Node: truncatingNode{fakeNode{newFakeCluster(t), 1}}})
	server.sendPost(batchPath, `{"records":[{"value":"deleted"},{"value":"kept"}]}`).requireOK()
	page := decodeResponse[testPage](server.sendGet(readPath + "?offset=start"))
	require.Len(t, page.Records, 1)
	require.Equal(t, "kept", page.Records[0].Value)
	server.sendGet(readPath+"?offset=0").requireError(errOffsetOutOfRange, "starts at 1")
}

func TestTailFailsAfterItsTopicIsRecreated(t *testing.T) {
	r := startResizeTest(t, 1)
	deleted := &controller.Topic{Name: "events", Groups: []ids.Group{999}} // with another ID than the catalog's topic
	c := &cursor{server: r.current.Server, target: partition{deleted, 0}, timeout: conditionTimeout}
	c.memory = c.server.newExchange(c.server.config.Memory.Responses, nodeOwner, nil, conditionTimeout)
	_, _, failure := c.awaitEvents(t.Context(), pageLabel{LogEnd: 10})
	require.NotNil(t, failure)
	require.Equal(t, errUnknownTopic, failure.kind)
}
