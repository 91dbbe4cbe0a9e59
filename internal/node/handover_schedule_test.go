package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

// measureHandovers appends through stream to the four groups of a topic that node 1 leads, has the first
// resigningCount nodes resign, and returns how long node 1 kept each group.
func measureHandovers(t *testing.T, stream *Stream, resigningCount int) (delays []time.Duration) {
	s := newScenario(t)
	first := s.members[0].node
	topic := &controller.CreateTopic{Name: "spread", GroupCount: 12, ReplicaCount: 3}
	s.awaitCall(func(done func(error)) { first.Execute(controller.Command{CreateTopic: topic}, time.Minute, done) })
	listLedGroups := func() []ids.Group {
		return slices.DeleteFunc(slices.Clone(first.GetCatalog().Topics[topic.Name].Groups), func(id ids.Group) bool {
			return !first.groups.FindGroup(id).CanPropose()
		})
	}
	s.runFor(time.Second)
	require.Len(t, listLedGroups(), 4)
	for _, id := range listLedGroups() {
		s.awaitCall(func(done func(error)) {
			first.Append(&AppendRequest{
				Group: id, Batch: batch.Build([]batch.Record{{Key: []byte("key")}}), Stream: stream,
				Timeout: time.Second, Done: func(result AppendResult) { done(result.Err) },
			})
		})
	}
	var results []error
	for _, member := range s.members[:resigningCount] {
		member.node.Resign(5*time.Second, func(err error) { results = append(results, err) })
	}
	const step = 50 * time.Millisecond
	for delay := step; len(results) < resigningCount; delay += step {
		s.runFor(step)
		for len(delays) < 4 && (len(delays) < 4-len(listLedGroups()) || len(results) == resigningCount) {
			delays = append(delays, delay)
		}
	}
	require.Equal(t, make([]error, resigningCount), results)
	return delays
}

func TestResignationSpreadsTransfersOnlyForProducersThatBackOff(t *testing.T) {
	t.Parallel()
	newMarkedStream := func() *Stream {
		stream := &Stream{}
		stream.MarkRedirectBackoff()
		return stream
	}
	delays := measureHandovers(t, newMarkedStream(), 1)
	for index := 1; index < len(delays); index++ {
		require.Greater(t, delays[index]-delays[index-1], 2*time.Second, delays)
	}
	require.Less(t, delays[3], 7500*time.Millisecond)

	require.Less(t, measureHandovers(t, &Stream{}, 1)[3], time.Second)
	require.Less(t, measureHandovers(t, newMarkedStream(), 3)[3], time.Second, "no successor remains")
}
