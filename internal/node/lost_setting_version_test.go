package node

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
)

func TestOnlyACommandWithAVersionLowersALostSetting(t *testing.T) {
	t.Parallel()
	s := newScenario(t)
	execute := func(command controller.Command, keepsRecords bool) (result error) {
		command.KeepsRecords = keepsRecords
		s.awaitCall(func(done func(error)) {
			s.leader.node.Execute(command, time.Minute, func(err error) { result = err; done(nil) })
		})
		s.runFor(2 * time.Second)
		return result
	}
	requireRetention := func(expectedMillis int64) {
		t.Helper()
		for _, m := range s.members {
			require.Equal(t, expectedMillis, m.getGroup().Config.RetentionMillis, "node %d", m.id)
		}
	}
	s.applyCatalogCommand(newSettingCommand("topic", "retention.ms", "1000"))
	s.loseCatalogCommand(newSettingCommand("topic", "retention.ms", "5000"))
	config := maps.Clone(s.leader.node.GetCatalog().Topics["topic"].Overrides)
	config["retention.ms"] = "2000"
	replacement := controller.Command{AlterTopic: &controller.AlterTopic{Name: "topic", SetConfig: config, ReplaceConfig: true}}
	for _, command := range []controller.Command{newSettingCommand("topic", "retention.ms", "1000"), replacement} {
		err := execute(command, true)
		requireRetention(5000)
		require.ErrorIs(t, err, ErrLostSetting)
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.ErrorContains(t, err, "topic:0 keeps more records by a value of retention.ms")
	}
	require.NoError(t, execute(newSettingCommand("topic", "max.message.bytes", "1000"), true))
	requireRetention(5000)
	require.NoError(t, execute(newSettingCommand("topic", "retention.ms", "3000"), false))
	requireRetention(3000)

	s.loseCatalogCommand(newSettingCommand("topic", "retention.ms", "6000"))
	require.NoError(t, execute(newSettingCommand("topic", "retention.ms", "6000"), true), "repeating the lost change deletes nothing")
	requireRetention(6000)
}
