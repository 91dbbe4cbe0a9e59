package node

import (
	"bytes"
	"path"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/datadir"
	"pacelog/internal/node/recovery"
	"pacelog/internal/node/walwriter"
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
		frame.PutUint(sender.node.directory.GetBoot().ID)
		frame.PutUint(sender.node.wal.GetSyncedSequence())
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
	require.NoError(f, wal.SalvagePayloads(member.fs, path.Join(n.directory.GetCurrentDirectory(), datadir.WALDirectoryName), func(_ uint64, payload []byte) error {
		whole = append(whole, payload...)
		f.Add(bytes.Clone(whole))
		return nil
	}))
	n.groups.FindGroup(testGroup).SaveBase()
	n.groups.FindGroup(testGroup).SaveSyncBase()
	n.replicas.SaveTombstone(testGroup + 1)
	f.Add(bytes.Clone(*accessField[[]byte](&n.wal, "open.Buffer")))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if err := n.replicas.NewReplay().ApplyPayload(1, payload); err != nil {
			require.ErrorIs(t, err, walwriter.ErrUndecodable)
		}
		salvage := n.recovery.NewSalvage(testGroup)
		err := new(walwriter.Decoder).VisitRecords(1, payload, func(record walwriter.Record) error {
			if record.ID != uint64(testGroup) {
				return nil
			}
			return recovery.AddSalvagedRecord(salvage, record)
		})
		for _, log := range salvage.Logs {
			log.Finish(0, 0)
		}
		if err != nil {
			require.ErrorIs(t, err, walwriter.ErrUndecodable)
		}
	})
}
