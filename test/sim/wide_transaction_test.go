package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/transport"
)

func TestJoinsOfAWideTransactionAreBounded(t *testing.T) {
	t.Parallel()
	const groupCount = 600
	runScenario(t, 3, 3, func(s *scenario) {
		id := s.createCoordinators(time.Hour, nil)
		groups, client := s.createTopicGroups("wide", groupCount), s.initClient(id, false)
		s.scheduler.RunFor(10 * time.Second)
		current := client.beginTransaction()
		require.NoError(t, s.awaitError(func(done func(error)) { client.addGroups(groups, done) }))

		const delay = 200 * time.Millisecond
		var sendTimes []time.Duration
		s.network.getExtraDelay = func(_ route, _ transport.Lane, payload []byte) time.Duration {
			count := bytes.Count(payload, []byte("txn.join"))
			for range count {
				sendTimes = append(sendTimes, s.scheduler.Now())
			}
			return time.Duration(min(count, 1)) * delay
		}
		pendingCount := groupCount
		for _, group := range groups {
			client.produceBatch(current, group, []batch.Record{{Key: []byte("a")}}, func(err error) {
				require.NoError(t, err)
				pendingCount--
			})
		}
		s.waitUntil("the appends", time.Minute, func() bool { return pendingCount == 0 })
		s.network.getExtraDelay = nil
		const maxCount = 2 * 128 // from the two other nodes
		require.Greater(t, len(sendTimes), maxCount)
		require.GreaterOrEqual(t, sendTimes[maxCount]-sendTimes[0], delay, "the join was sent before any had its answer")
		require.NoError(t, s.tryEnd(current, true))
	})
}
