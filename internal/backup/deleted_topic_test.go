package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTopicThatCanBeUndeletedLeavesARunningBackup(t *testing.T) {
	f := startFakeNode(t)
	f.cluster.Timeout = 10 * retryDelay
	f.runAtOffset(10, func() error {
		f.catalog.Topics[0], f.group.Topic = newTopic("later", 3), "t~deleted-2"
		f.catalog.Topics[0].Groups = nil
		f.beforeSnapshot = func(string) error { return newTransientError("the group is sealed") }
		return newTransientError("the group is sealed")
	})
	require.Empty(t, f.requireBackup("2@0").Groups)
}
