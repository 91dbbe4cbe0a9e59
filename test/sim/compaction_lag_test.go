package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func (s *scenario) configureTopic(settings map[string]string) {
	s.execute(controller.Command{AlterTopic: &controller.AlterTopic{Name: topicName, SetConfig: settings}})
}

func TestEveryReplicaCompactsBetweenTheMinimumAndTheMaximumLag(t *testing.T) {
	t.Parallel()
	runScenario(t, 3, 3, func(s *scenario) {
		const minLagSeconds, maxLagSeconds, appendSeconds = 4, 20, 40
		s.configureTopic(map[string]string{"min.compaction.lag.ms": "4000", "max.compaction.lag.ms": "20000"})
		var logEnds []int64 // at the start of each second
		for second := range appendSeconds + maxLagSeconds + 1 {
			logEnds = append(logEnds, s.getDataModel().getNextOffset())
			require.LessOrEqual(t, s.getDataModel().retention.CompactionPoint, logEnds[max(0, second-minLagSeconds+1)])
			for _, member := range s.servers {
				compactedThrough := member.getReplica(dataGroup).GetCoverage().CompactedThrough
				require.GreaterOrEqual(t, compactedThrough, logEnds[max(0, second-maxLagSeconds+1)], "second %d", second)
			}
			if second < appendSeconds {
				s.appendKeys(s.awaitLeader(), "key")
			}
			s.scheduler.RunFor(time.Second)
		}
	})
}

func TestMinimumLagOverridesTheRetainedSizeWithoutRefusingAppends(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, 1, func(s *scenario) {
		s.configureTopic(map[string]string{"min.compaction.lag.ms": "120000", "compaction.retain.bytes": "0"})
		const valueBytes, totalBytes = 256 << 10, 144 << 20 // above the bound on the uncompacted log
		for range totalBytes / valueBytes {
			s.awaitAcknowledgement(s.sendRecord(s.leader, "key", strings.Repeat("v", valueBytes)))
			s.scheduler.RunFor(100 * time.Millisecond)
		}
		s.awaitCall("compaction", func(done func(error)) { s.leader.process.node.CompactGroup(dataGroup, 0, done) })
		require.Zero(t, s.getDataModel().retention.CompactionPoint)
		s.waitUntil("compaction after the lag", 3*time.Minute, func() bool {
			return s.leader.getReplica(dataGroup).GetCoverage().UncompactedBytes <= 2*valueBytes
		})
	})
}
