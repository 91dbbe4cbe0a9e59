package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/replica"
)

func TestLeaderRefusesALowerGroupCountWithoutAProducer(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	appendKey := func(groupCount int) (err error) {
		s.awaitCall(func(done func(error)) {
			s.leader.node.Append(&AppendRequest{
				Group: testGroup, Batch: batch.Build([]batch.Record{{Key: []byte("k")}}), GroupCount: groupCount,
				Timeout: time.Minute, Done: func(result AppendResult) { err = result.Err; done(nil) },
			})
		})
		return err
	}
	require.NoError(t, appendKey(1))
	s.awaitCall(func(done func(error)) {
		s.leader.node.Execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", GroupCount: 2}}, time.Minute, done)
	})
	require.ErrorIs(t, appendKey(1), replica.ErrStaleGroupCount)
	for _, groupCount := range []int{0, 2, 3} {
		require.NoError(t, appendKey(groupCount), "group count %d", groupCount)
	}
}
