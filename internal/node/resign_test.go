package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
)

func TestResignReportsItsTimeout(t *testing.T) {
	t.Parallel()
	s := newSoleNode(t)
	s.awaitCall(func(done func(error)) { s.Resign(time.Second, done) })

	s = newSoleNode(t)
	s.processLoop.GetWorkDelay = func() time.Duration { return time.Hour }
	s.Append(&AppendRequest{Group: dataGroup, Batch: batch.Build([]batch.Record{{}}), Timeout: time.Minute, Done: func(AppendResult) {}})
	var result error
	s.Resign(time.Second, func(err error) { result = err })
	s.scheduler.RunFor(2 * time.Second)
	require.ErrorContains(t, result, "group 2 was still being handed over")
}
