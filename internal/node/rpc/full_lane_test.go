package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/transport"
)

type fullBulkPeers struct{ Peers }

func (fullBulkPeers) SendFrame(ids.Node, transport.Lane, ...[]byte) bool { return false }

func TestCallIsAnsweredWhileTheBulkLaneIsFull(t *testing.T) {
	for replyBytes, expected := range map[int]Result{1: {Payload: []byte{0}}, maxSharedPayloadBytes + 1: {Err: nodeerr.ErrUnavailable}} {
		f := componenttest.NewFixture(t)
		var e Endpoint
		var results []Result
		e.Init(f.Context, Dependencies{Peers: fullBulkPeers{f.Peers}})
		e.RegisterHandler("read", func(_ []byte, reply func([]byte)) { reply(make([]byte, replyBytes)) })
		e.StartCall(2, transport.Live, "read", nil, time.Second, func(result Result) { results = append(results, result) })
		e.HandleCall(f.Peers.FindPeer(1), transport.Bulk, f.Peers.TakeMessage())
		f.RunFor(time.Millisecond)
		require.NotEmpty(t, f.Peers.Outbox.Buffer)
		e.HandleReply(f.Peers.FindPeer(2), f.Peers.TakeMessage())
		require.Len(t, results, 1)
		require.Equal(t, expected.Err, results[0].Err)
		require.Len(t, results[0].Payload, len(expected.Payload))
	}
}
