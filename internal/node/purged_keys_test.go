package node

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

// newScenarioWithPurgedKey leaves the value "deleted" in the WALs alone. Its segment precedes that of its tombstone.
func newScenarioWithPurgedKey(t *testing.T) *scenario {
	s := newScenarioWithMemory(t, 2<<30)
	require.NoError(t, s.alterTopicSetting("delete.retention.ms", "1000"))
	s.appendKeys("deleted")
	s.appendIncompressible(s.leader, 50)
	s.compactAndPurge()
	s.appendReplacedValues(400, 400)
	s.compactAndPurge()
	s.appendRecord(batch.Record{Key: []byte("deleted")})
	s.appendKeys("last")
	s.compactAndPurge()
	require.Equal(t, s.third.getGroup().GetState().NextOffset, s.third.getGroup().GetCoverage().PurgedThrough)
	return s
}

func TestRestartedReplicaNeverServesAPurgedKey(t *testing.T) {
	t.Parallel()
	s := newScenarioWithPurgedKey(t)
	s.cutPower(s.third)
	s.start(s.third)
	servedCount := 0
	for range 500 {
		request := &ReadRequest{Consistency: Local, MaxBytes: 1, Groups: []GroupRead{{Group: testGroup, Offset: 1, MaxBytes: 1, Term: NoTerm}}}
		s.awaitCall(func(done func(error)) {
			request.Done = func() { done(nil) }
			s.third.node.Read(request)
		})
		for _, chunk := range request.Groups[0].Chunks {
			servedCount++
			require.NotContains(t, string(chunk), "deleted")
		}
	}
	require.Positive(t, servedCount)
}

func TestWALDoesNotReplaceALostSegmentBelowThePurgePoint(t *testing.T) {
	t.Parallel()
	s := newScenarioWithPurgedKey(t)
	directory := s.third.node.stores.GetStoreDirectory(s.third.getGroup())
	s.cutPower(s.third)
	var rewrittenPath string
	for _, file := range s.third.fs.ListFiles() {
		if strings.HasPrefix(file.Path, directory) && file.Size > 1<<20 {
			rewrittenPath = max(rewrittenPath, file.Path)
		}
	}
	require.NoError(t, s.third.fs.Remove(rewrittenPath))
	s.start(s.third)
	s.runFor(time.Minute)
	require.Len(t, readValues(t, s.third.node, Local, s.awaitCall), len(readValues(t, s.leader.node, Local, s.awaitCall)))
}
