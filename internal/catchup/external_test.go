package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/loop/looptest"
)

func TestExternalRequestWaitsForTheCap(t *testing.T) {
	engine := NewEngine(looptest.NewScheduler().NewLoop(), nil, nil, nil, Options{})
	engine.SetMaxInflightBytes(1000)
	var releases []func()
	for range 2 {
		engine.RequestReceiveWindow(600, func(release func()) { releases = append(releases, release) })
	}
	engine.receiver.handleTick(1)
	require.Len(t, releases, 1)
	releases[0]()
	engine.receiver.handleTick(2)
	require.Len(t, releases, 2)
	require.NoError(t, engine.CheckInvariants())
}

func TestExternalRepliesToSeveralPeersShareTheCap(t *testing.T) {
	const group = 7
	scheduler := looptest.NewScheduler()
	engine := NewEngine(scheduler.NewLoop(), nil, nil, nil, Options{})
	engine.SetMaxInflightBytes(1000)
	var sentSizes []int
	for peer := range ids.Node(5) {
		engine.QueueExternalReply(peer, group, make([]byte, 600), engine.loop.Now()+3*receiptTimeout, func(payload []byte) {
			sentSizes = append(sentSizes, len(payload))
		})
	}
	receipt := message{kind: kindReceipt, group: group, stream: externalStream}
	engine.HandleMessage(1, receipt.encodeHeader())
	engine.ReleaseExternalReply(0, group+1)
	require.Len(t, sentSizes, 1, "a receipt for another peer or group releases nothing")
	engine.HandleMessage(0, receipt.encodeHeader())
	require.Len(t, sentSizes, 2)
	engine.ReleaseExternalReply(1, group)
	require.Len(t, sentSizes, 3)
	require.NoError(t, engine.CheckInvariants())

	for range 2 { // no further receipt arrives
		scheduler.RunFor(2 * receiptTimeout)
		engine.sender.handleTick(engine.loop.Now())
	}
	require.Equal(t, []int{600, 600, 600, 600, 0}, sentSizes)
	require.False(t, engine.IsSending())
	require.NoError(t, engine.CheckInvariants())
}

func TestRequestConfirmsAllButTheNewestReplyToItsPeer(t *testing.T) {
	engine := NewEngine(looptest.NewScheduler().NewLoop(), nil, nil, nil, Options{})
	for group := range ids.Group(6) {
		engine.QueueExternalReply(ids.Node(group%2), group, make([]byte, 1<<group), engine.loop.Now(), func([]byte) {})
	}
	engine.ReleaseExternalReply(0, 9)
	require.EqualValues(t, 1<<1+1<<3+1<<4+1<<5, engine.sender.window.usedBytes)
}
