package transport

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/version"
	"pacelog/internal/wire"
)

// Both ends dial every lane at once, with frames queued, so the duplicate must lose none of them.
func TestSimultaneousDialsDeliverAllFramesInOrder(t *testing.T) {
	extendTimeout(t, &simultaneousDialWindow)
	for round := range 20 {
		random := rand.New(rand.NewPCG(uint64(round), 0))
		a, b := newTestNode(t, ids.Node(round%2*2)), newTestNode(t, 1, withWrappedDial)
		connectNodes(t, a, b)
		var expected []string
		for index := range 60 {
			body := strings.Repeat(fmt.Sprint(index%10), random.IntN(1<<random.IntN(18)))
			expected = append(expected, "head"+body)
			for lane := range LaneCount {
				require.True(t, a.Send(b.config.NodeID, lane, []byte("head"), []byte(body)))
				require.True(t, b.Send(a.config.NodeID, lane, []byte("head"), []byte(body)))
			}
		}
		for _, n := range []*testNode{a, b} {
			for lane := range LaneCount {
				require.True(t, slices.Equal(expected, n.waitForFrames(t, lane, len(expected))))
			}
			require.Len(t, n.getEvents(), int(LaneCount))
		}
		a.close()
		b.close()
	}
}

func TestSharedValuesArriveInOrderWithCopiedFrames(t *testing.T) {
	for _, options := range [][]func(*TCPConfig){nil, {withWrappedDial}} {
		a, b := newTestNode(t, 1, options...), newTestNode(t, 2, options...)
		connectNodes(t, a, b)
		var expected []string
		body := wire.Writer{SharesValues: true}
		for index := range 40 {
			var copied wire.Writer
			for valueIndex := range index % 4 {
				value := bytes.Repeat([]byte{byte(index)}, []int{0, wire.MinSharedBytes, maxCopiedPartBytes, 2 * maxCopiedPartBytes}[(index+valueIndex)%4])
				body.PutImmutableBytes(value)
				copied.PutBytes(value)
			}
			require.True(t, a.SendShared(2, Live, []byte("head"), &body))
			require.True(t, a.Send(2, Live, []byte("copied")))
			clear(body.Buffer)
			body.Reset()
			expected = append(expected, "head"+string(copied.Buffer), "copied")
		}
		require.True(t, slices.Equal(expected, b.waitForFrames(t, Live, len(expected))))
	}
}

func TestSeedsResolveToNodesIncludingSelf(t *testing.T) {
	a, b := newTestNode(t, 1), newTestNode(t, 2)
	a.start(a.address, b.address)
	require.Equal(t, ids.NoNode, a.GetSeedNode(b.address))
	b.start()
	waitUntil(t, "seeds", func() bool { return a.GetSeedNode(a.address) == 1 && a.GetSeedNode(b.address) == 2 })
	b.waitForEvent(t, "connect 1 0", 1)
	require.False(t, a.Send(1, Control, nil))
	require.False(t, a.Send(2, Control, make([]byte, MaxFrameBytes), []byte{0}))
	require.Zero(t, a.countLogLines("WARN"))
}

func TestCloseFlushesAndPeerReportsRefusal(t *testing.T) {
	extendTimeout(t, &flushTimeout)
	// Only b dials: the duplicate of a simultaneous dial could finish its handshake after the close.
	a := newTestNode(t, 1).start()
	b := newTestNode(t, 2).start(a.address)
	a.waitForEvent(t, "connect 2 0", 1)
	b.waitForEvent(t, "connect 1 0", 1)
	require.True(t, b.Send(1, Live, []byte("first")))
	a.waitForFrames(t, Live, 1)
	require.True(t, b.Send(1, Live, []byte("last")))
	b.close()
	a.waitForEvent(t, "refusal 2", 1)
	require.Equal(t, []string{"first", "last"}, a.getFrames(Live))
	require.False(t, a.Send(2, Live, nil))

	// The node returns at another address, and the lane that was in use is dialed without a Send.
	newTestNode(t, 2).start(a.address).waitForEvent(t, "connect 1 1", 1)
	a.waitForEvent(t, "connect 2 1", 2)
	a.waitForEvent(t, "connect 2 0", 2)
	events := a.getEvents()
	require.Equal(t, []string{"connect 2 0", "connect 2 1", "refusal 2"}, events[:3])
	require.ElementsMatch(t, []string{"connect 2 0", "connect 2 1"}, events[3:])
}

func TestOtherClusterIsRefusedWithOneLogLine(t *testing.T) {
	var dialCount atomic.Int64
	a := newTestNode(t, 1, func(config *TCPConfig) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return dialTCP(ctx, address)
		}
	})
	b := newTestNode(t, 2)
	a.SetCluster(Cluster{ID: 0xa})
	b.SetCluster(Cluster{ID: 0xb})
	b.start()
	a.start(b.address)
	waitUntil(t, "redials", func() bool { return dialCount.Load() > 4 })
	for _, n := range []*testNode{a, b} {
		require.Equal(t, 1, n.countLogLines("node 1 belongs to cluster 000000000000000a, not to cluster 000000000000000b"))
		require.Empty(t, n.getEvents())
	}
	require.Equal(t, ids.NoNode, a.GetSeedNode(b.address))
}

func TestNodesThatJoinDifferentClustersAreSeparated(t *testing.T) {
	a, b := newTestNode(t, 1), newTestNode(t, 2)
	connectNodes(t, a, b)
	a.SetCluster(Cluster{ID: 0xa})
	require.True(t, a.Send(2, Control, []byte("accepted by cluster 0")))
	b.waitForFrames(t, Control, 1)
	b.SetCluster(Cluster{ID: 0xb})
	a.Send(2, Control, []byte("refused"))
	b.waitForLog(t, "belongs to cluster")
	require.Len(t, b.getFrames(Control), 1)
}

func TestSecondProcessWithSameIDWaitsForTheFirstToEnd(t *testing.T) {
	extendTimeout(t, &duplicateWindow)
	for _, id := range []ids.Node{0, 2} {
		a, first := newTestNode(t, 1), newTestNode(t, id)
		connectNodes(t, a, first)
		second := newTestNode(t, id).start(a.address, first.address)
		second.waitForLog(t, fmt.Sprintf("claims node ID %d", id))
		a.waitForLog(t, "which the running process at "+first.address)
		first.waitForLog(t, "both have node ID")
		require.Empty(t, second.getEvents())
		first.close()
		second.waitForEvent(t, "connect 1 0", 1)
	}
}

func TestUnexpectedNodeAtAddressIsRefused(t *testing.T) {
	a, b := newTestNode(t, 1).start(), newTestNode(t, 2).start()
	a.SetPeerAddress(3, b.address)
	a.waitForLog(t, "expected node 3")
	a.SetPeerAddress(3, "")
	require.Empty(t, a.getEvents())
	a.SetPeerAddress(2, b.address)
	a.waitForEvent(t, "connect 2 0", 1)
}

func TestInvalidHandshakeClosesConnection(t *testing.T) {
	n := newTestNode(t, 1).start()
	for logText, input := range map[string][]byte{
		"wrong header checksum":    []byte("GET / HTTP/1.1\r\n\r\n"),
		"supports versions 7 to 9": appendFrame(nil, helloFrame, hello{minVersion: 7, maxVersion: 9}.encode()),
		"invalid hello":            appendFrame(nil, helloFrame, hello{minVersion: 1, maxVersion: 9, lane: LaneCount}.encode()),
		"length 2000 exceeds":      appendFrame(nil, helloFrame, make([]byte, 2000)),
	} {
		conn, err := dialTCP(t.Context(), n.address)
		require.NoError(t, err)
		_, err = conn.Write(input)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, conn) // Ends with EOF or a reset.
		require.NoError(t, conn.Close())
		n.waitForLog(t, logText)
	}
	require.Empty(t, n.getEvents())
}

func TestCorruptFrameIsNotDelivered(t *testing.T) {
	a := newTestNode(t, 1, withDialFilter(func() func([]byte) []byte {
		return func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("original"), []byte("modified")) }
	}))
	b := newTestNode(t, 2, withoutDial)
	connectNodes(t, a, b)
	require.True(t, a.Send(2, Control, []byte("original")))
	a.waitForEvent(t, "connect 2 0", 2)
	require.True(t, a.Send(2, Control, []byte("next")))
	require.Equal(t, []string{"next"}, b.waitForFrames(t, Control, 1))
	b.waitForLog(t, "wrong checksum of 8 payload bytes")
}

func TestSilentConnectionIsReplacedAndIdleOneIsKept(t *testing.T) {
	var lastDroppedSerial, serialCount atomic.Int64
	a := newTestNode(t, 1, withDialFilter(func() func([]byte) []byte {
		serial := serialCount.Add(1)
		return func(data []byte) []byte {
			if serial <= lastDroppedSerial.Load() {
				return nil
			}
			return data
		}
	}))
	b, idleA, idleB := newTestNode(t, 2, withoutDial), newTestNode(t, 1), newTestNode(t, 2)
	connectNodes(t, idleA, idleB)
	connectNodes(t, a, b)
	lastDroppedSerial.Store(serialCount.Load())
	b.waitForEvent(t, "connect 1 0", 2)
	require.NotContains(t, a.getEvents(), "refusal 2")
	require.True(t, idleA.Send(2, Control, nil))
	idleB.waitForFrames(t, Control, 1)
	require.Len(t, idleB.getEvents(), 1)
}

func TestStalledLoopBoundsBothEndsAndBuffersShrink(t *testing.T) {
	// A stalled loop does not poll, so only the reader of a wrapped connection is sure to reach its bound.
	a, b := newTestNode(t, 1, withoutDial), newTestNode(t, 2, withWrappedDial)
	var receivedCount atomic.Int64
	b.onFrame = func(ids.Node, Lane, []byte) { receivedCount.Add(1) }
	connectNodes(t, a, b)
	require.True(t, b.Send(1, Bulk, nil))
	a.waitForEvent(t, fmt.Sprintf("connect 2 %d", Bulk), 1)
	require.True(t, a.Send(2, Bulk, nil))
	waitUntil(t, "first frame", func() bool { return receivedCount.Load() == 1 })

	stalled, resume := make(chan struct{}), make(chan struct{})
	resumeLoop := sync.OnceFunc(func() { close(resume) })
	defer resumeLoop()
	go b.loop.Post(func() { close(stalled); <-resume })
	<-stalled
	frame, sentCount := make([]byte, 60000), int64(1)
	for ; a.Send(2, Bulk, frame); sentCount++ {
		require.Less(t, sentCount, int64(2000))
	}
	for _, c := range b.getConnections() {
		if c.lane == Bulk {
			waitUntil(t, "reader at its bound", func() bool { return c.postedBytes.Load() > maxPostedBytes[Bulk] })
			require.Less(t, c.postedBytes.Load(), maxPostedBytes[Bulk]+int64(2*len(frame)))
		}
	}
	resumeLoop()
	waitUntil(t, "accepted frames", func() bool { return receivedCount.Load() == sentCount })
	queue := a.getQueue(2, Bulk)
	waitUntil(t, "buffers released", func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		// The writer goroutine owns encoded while writing is not empty.
		return queue.writing.getSize() == 0 &&
			cap(queue.pending.payloads.Buffer)+cap(queue.writing.payloads.Buffer)+cap(queue.encoded.Buffer) <= 2*maxIdleBufferBytes
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, dataFrame, []byte("payload")))
	f.Fuzz(func(t *testing.T, input []byte) {
		if kind, payload, err := readFrame(bufio.NewReader(bytes.NewReader(input)), 1<<16); err == nil {
			require.True(t, bytes.HasPrefix(input, appendFrame(nil, kind, payload)))
		}
	})
}

func FuzzDecodeHello(f *testing.F) {
	f.Add(hello{4, 5, 7, 99, 5, Bulk, "host:1", true}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeHello(input, version.OldestCluster); err == nil {
			again, err := decodeHello(decoded.encode(), version.OldestCluster)
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
