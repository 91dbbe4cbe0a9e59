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

// startEchoCall calls node 2. The endpoint also serves as that node.
func startEchoCall(f *componenttest.Fixture, method string) (*Endpoint, *[]Result) {
	var e Endpoint
	var results []Result
	e.Init(f.Context, Dependencies{Peers: f.Peers})
	e.RegisterHandler("echo", func(payload []byte, reply func([]byte)) { reply(payload) })
	e.StartCall(2, transport.Live, method, []byte("text"), time.Second, func(result Result) { results = append(results, result) })
	e.HandleCall(f.Peers.FindPeer(1), transport.Live, f.Peers.TakeMessage())
	f.RunFor(time.Millisecond)
	return &e, &results
}

func TestOnlyTheFirstReplyOfTheTargetCompletesACall(t *testing.T) {
	f := componenttest.NewFixture(t)
	e, results := startEchoCall(f, "echo")
	reply := *f.Peers.TakeMessage()
	e.HandleReply(f.Peers.FindPeer(3), new(reply))
	require.Empty(t, *results)
	e.HandleReply(f.Peers.FindPeer(2), new(reply))
	e.HandleReply(f.Peers.FindPeer(2), new(reply))
	require.Equal(t, []Result{{Payload: []byte("text")}}, *results)
	require.Zero(t, e.servedCount)
}

func TestUnknownMethodIsUnavailable(t *testing.T) {
	f := componenttest.NewFixture(t)
	e, results := startEchoCall(f, "unknown")
	e.HandleReply(f.Peers.FindPeer(2), f.Peers.TakeMessage())
	require.ErrorIs(t, (*results)[0].Err, nodeerr.ErrUnavailable)
}

func TestOutcomeIsUnknownAtTheTimeout(t *testing.T) {
	f := componenttest.NewFixture(t)
	e, results := startEchoCall(f, "echo")
	isLost := func(target ids.Node) bool { return target == 3 }
	e.FailCalls(isLost)
	require.Empty(t, *results)
	f.RunFor(time.Second)
	e.FailCalls(isLost)
	require.Equal(t, []Result{{Err: nodeerr.ErrOutcomeUnknown}}, *results)
}
