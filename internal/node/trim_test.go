package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestShorterRetentionFreesAPartOfASegmentOnAFullDisk(t *testing.T) {
	t.Parallel()
	s, random := newSoleNode(t), rand.NewChaCha8([32]byte{})
	for range 60 {
		value := make([]byte, 50_000)
		_, _ = random.Read(value)
		s.appendValues(string(value))
	}
	s.syncSegments()
	getUsedBytes := func() int64 {
		freeBytes, totalBytes, err := s.files.GetSpace("/")
		require.NoError(t, err)
		return totalBytes - freeBytes
	}
	s.files.SetCapacity(1 << 30)
	usedBytes := getUsedBytes()
	s.files.SetCapacity(usedBytes * 104 / 100)
	s.scheduler.RunFor(2 * time.Second)
	s.awaitCall(func(done func(error)) {
		command := controller.Command{AlterTopic: &controller.AlterTopic{Name: "events", SetConfig: map[string]string{"retention.bytes": "100000"}}}
		s.Execute(command, time.Minute, done)
	})
	s.scheduler.RunFor(time.Minute)

	g := s.groups.FindGroup(dataGroup)
	require.Less(t, g.GetState().LogStart, int64(60))
	require.Less(t, getUsedBytes(), usedBytes-2_000_000)
	require.Empty(t, g.GetGaps())
	s.appendValues("after the trim")
}
