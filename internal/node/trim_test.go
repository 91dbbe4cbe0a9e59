package node

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestShorterRetentionFreesAPartOfASegmentOnAFullDisk(t *testing.T) {
	t.Parallel()
	requireTrimOnAFullDisk(t, func(*soleNode) {})
}

func TestShorterRetentionFreesAPartOfASegmentWithATornHeaderSlot(t *testing.T) {
	t.Parallel()
	requireTrimOnAFullDisk(t, func(s *soleNode) {
		s.processLoop.Kill()
		s.files.RestartProcess()
		for _, file := range s.files.ListFiles() {
			if strings.HasSuffix(file.Path, ".seg") {
				require.NoError(t, s.files.FlipBit(file.Path, 800))
			}
		}
		s.startProcess()
		require.True(t, s.groups.FindGroup(dataGroup).GetCoverage().HasReloadableFiles)
	})
}

func requireTrimOnAFullDisk(t *testing.T, afterSync func(*soleNode)) {
	s, random := newSoleNode(t), rand.NewChaCha8([32]byte{})
	for range 60 {
		value := make([]byte, 50_000)
		_, _ = random.Read(value)
		s.appendValues(string(value))
	}
	s.syncSegments()
	afterSync(s)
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
