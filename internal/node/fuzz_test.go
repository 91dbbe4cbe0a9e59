package node

import (
	"bytes"
	"path"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/ids"
	"pacelog/internal/storage/wal"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// allowInvariantPanic accepts the deliberate stop of a node whose peer breaks the protocol with a well-formed
// message. An index out of range or a nil pointer is a missing check.
func allowInvariantPanic() {
	if err, isRuntimeError := recover().(runtime.Error); isRuntimeError {
		panic(err)
	}
}

// FuzzPeerFrame gives a running node the messages of one frame from an accepted peer.
func FuzzPeerFrame(f *testing.F) {
	isSeeded := map[[3]byte]bool{}
	for _, member := range startTestCluster(f).members {
		for _, frame := range member.received {
			r := wire.Reader{Buffer: frame}
			r.GetUint()
			r.GetUint()
			// One seed per receiver, kind of message and rough size.
			if class := [3]byte{byte(member.id), r.Buffer[0], byte(len(r.Buffer) / 8)}; !isSeeded[class] {
				isSeeded[class] = true
				f.Add(byte(member.id-1), byte(0), r.Buffer)
				f.Add(byte(member.id-1), byte(1), r.Buffer)
			}
		}
	}
	f.Fuzz(func(t *testing.T, receiverIndex, senderDistance byte, messages []byte) {
		c := startTestCluster(t)
		receiver, sender := c.members[receiverIndex%3], c.members[(receiverIndex%3+1+senderDistance%2)%3]
		var frame wire.Writer
		frame.PutUint(sender.node.getBoot().id)
		frame.PutUint(sender.node.wal.syncedSequence)
		defer allowInvariantPanic()
		receiver.loop.Post(func() { receiver.handler.HandleFrame(sender.id, transport.Live, append(frame.Buffer, messages...)) })
		c.scheduler.RunFor(300 * time.Millisecond)
	})
}

// FuzzWALRecords replays a payload, which must be accepted or reported as damage.
func FuzzWALRecords(f *testing.F) {
	member := startTestCluster(f).members[1]
	n := member.node
	var whole []byte
	require.NoError(f, wal.SalvagePayloads(member.fs, path.Join(n.getIncarnationDirectory(n.identity.Incarnation), walDirectoryName), func(_ uint64, payload []byte) error {
		whole = append(whole, payload...)
		f.Add(bytes.Clone(whole))
		return nil
	}))
	n.groups[testGroup].saveBase()
	n.groups[testGroup].saveSyncBase()
	n.saveTombstone(testGroup + 1)
	f.Add(bytes.Clone(n.wal.open.Buffer))
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, salvagedGroup := range []ids.Group{0, testGroup} {
			if err := n.newReplay(salvagedGroup).applyPayload(1, payload); err != nil {
				require.ErrorIs(t, err, errUndecodableWAL)
			}
		}
	})
}
