package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/node"
)

func TestBackupSavesLostSettingsThatDeleteLess(t *testing.T) {
	for name, test := range map[string]struct {
		shown, lost controller.TopicConfig
		lostNames   []string
		expected    map[string]string
	}{
		"retention": {
			controller.TopicConfig{Delete: true, RetentionMillis: 10, RetentionBytes: 10},
			controller.TopicConfig{Delete: true, RetentionMillis: -1, RetentionBytes: 5},
			[]string{"retention.ms", "retention.bytes"}, map[string]string{"retention.ms": "-1"},
		},
		"disjoint policies": {
			controller.TopicConfig{Compact: true, RetentionMillis: 10, RetentionBytes: -1}, controller.TopicConfig{},
			[]string{"cleanup.policy"}, map[string]string{"cleanup.policy": "delete", "retention.ms": "-1"},
		},
		"minimum lag above the maximum": {
			controller.TopicConfig{Compact: true, MaxCompactionLagMillis: 10}, controller.TopicConfig{MinCompactionLagMillis: 20},
			[]string{"min.compaction.lag.ms"}, map[string]string{"min.compaction.lag.ms": "20", "max.compaction.lag.ms": "20"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeNode(t)
			f.catalog.Topics[0].Config = test.shown
			f.lostSettings = &node.ExportedSettings{Names: test.lostNames}
			f.lostSettings.Values.Config = test.lost
			require.NoError(t, f.createBackup())
			opened, err := Open(f.path)
			require.NoError(t, err)
			defer opened.Close()
			require.Equal(t, test.expected, opened.catalog.Topics[0].Overrides)
		})
	}
}
