package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestWALMeetsTheErasureDeadline(t *testing.T) {
	t.Parallel()
	const maxLag = 16 * time.Second
	lagSetting := map[string]string{"max.compaction.lag.ms": fmt.Sprint(maxLag.Milliseconds())}
	for _, variant := range []string{"idle", "steady appends", "restart", "purge and restart", "later setting"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			s := newScenarioWithTimedDisks(t, 100<<20)
			other := s.createTopicWithConfig("other", 1, nil)[0]
			config := map[string]string{"cleanup.policy": "compact"}
			if variant != "later setting" {
				config["max.compaction.lag.ms"] = lagSetting["max.compaction.lag.ms"]
			}
			id := s.createTopicWithConfig("erased", 1, config)[0]
			s.appendRandomValue(other, "key", "unrelated")
			s.appendRandomValue(id, "key", "secret")
			require.True(t, isTextStored(t, s.leader.fs.Clone(), "secret"))
			s.appendRandomValue(id, "key", "replacement")
			deadline := s.scheduler.Now() + maxLag
			switch variant {
			case "steady appends":
				for s.scheduler.Now() < deadline {
					s.appendRandomValue(id, "other key", "other")
					s.runFor(200 * time.Millisecond)
				}
			case "restart":
				s.restartAllMembers()
			case "purge and restart":
				s.leader.executeCommand(t, controller.Command{DeleteTopic: &controller.DeleteTopic{Name: "erased"}})
				s.waitUntil("the replicas are removed", func() bool {
					return !slices.ContainsFunc(s.members, func(m *testMember) bool { return m.node.groups.FindGroup(id) != nil })
				})
				s.runFor(100 * time.Millisecond)
				s.cutPower(s.members...)
				s.start(s.members...)
			case "later setting":
				s.leader.executeCommand(t, controller.Command{AlterTopic: &controller.AlterTopic{Name: "erased", SetConfig: lagSetting}})
			}
			s.runFor(max(0, deadline-s.scheduler.Now()))
			for _, m := range s.members {
				require.False(t, isTextStored(t, m.fs.Clone(), "secret"), "node %d", m.id)
				require.True(t, isTextStored(t, m.fs.Clone(), "unrelated"), "node %d", m.id)
			}
			if variant == "idle" {
				position := s.leader.node.wal.GetOpenSequence()
				s.runFor(maxLag)
				require.LessOrEqual(t, s.leader.node.wal.GetOpenSequence()-position, uint64(2*maxLag/time.Second), "the rounds go on")
			}
		})
	}
}

// The deferred flush retains files ahead of the log's end, and a quiet node would take hours to pass them.
func TestWALMeetsTheErasureDeadlineAfterAnOverload(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	const diskRate, maxLag = 4 << 20, 24 * time.Second
	s := newScenarioWithTimedDisks(t, diskRate)
	flooded := s.createTopicWithConfig("flooded", 2, nil)
	id := s.createTopicWithConfig("erased", 1, map[string]string{"cleanup.policy": "compact", "max.compaction.lag.ms": fmt.Sprint(maxLag.Milliseconds())})[0]
	load := s.startOpenLoop(&openLoop{
		groups: flooded, bytesPerSecond: 1.5 * diskRate, batchBytes: 8000, randomBytes: 8000, maxPendingBytes: 1 << 20, timeout: time.Minute,
	})
	s.runFor(5 * time.Second)
	require.True(t, s.leader.node.deferral.GetStatus().IsDeferring)
	load.maxPendingBytes = 0
	s.runFor(maxLag)
	s.appendRandomValue(id, "key", "secret")
	s.appendRandomValue(id, "key", "replacement")
	s.runFor(maxLag)
	for _, m := range s.members {
		require.False(t, isTextStored(t, m.fs.Clone(), "secret"), "node %d", m.id)
	}
	s.cutPower(s.members...)
	s.start(s.members...)
	s.runFor(5 * time.Second)
	for _, m := range s.members {
		require.True(t, m.node.groups.FindGroup(id).IsInStep(), "node %d replays the padding", m.id)
	}
}
