package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/wal"
)

func TestBasesWaitForRoomInTheWALQueue(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("first")
	s.process.Loop.Post(func() {
		queued := *accessField[[]byte](&s.wal, "open.Buffer")
		*accessField[[]byte](&s.wal, "open.Buffer") = make([]byte, 2*s.process.Limits.WALQueueBytes)
		g := s.groups.FindGroup(dataGroup)
		g.Pin.Position = -s.process.Limits.WALLimitBytes
		s.flusher.TickFlush(g)
		s.flusher.SyncEverything(g)
		require.Equal(t, 2*s.process.Limits.WALQueueBytes, s.wal.GetQueuedBytes())
		*accessField[[]byte](&s.wal, "open.Buffer") = queued
	})
	s.scheduler.RunFor(time.Second)
	require.Positive(t, s.groups.FindGroup(dataGroup).Pin.Position)
}

func TestOversizedWALPayloadStopsTheNode(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.appendValues("first")
	s.process.Loop.Post(func() {
		*accessField[[]byte](&s.wal, "open.Buffer"), *accessField[bool](&s.wal, "isNeeded") = make([]byte, wal.MaxPayloadBytes+1), true
	})
	s.scheduler.RunFor(time.Second)
	require.ErrorIs(t, s.Err(), wal.ErrPayloadTooLarge)
	s.cutPower()
	s.startProcess()
	require.Equal(t, []string{"first"}, s.readValues())
}
