package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescribedMessageLimitIsTheEnforcedOne(t *testing.T) {
	t.Parallel()
	for requested, expected := range map[string]string{"1000": "1000", "4194304": "4194304", "10485760": "4194304"} {
		topic := &Topic{ReplicaCount: 3}
		require.Nil(t, topic.changeConfig(nil, map[string]string{"max.message.bytes": requested}, nil))
		settings := topic.DescribeConfig()
		index := slices.IndexFunc(settings, func(setting ConfigValue) bool { return setting.Name == "max.message.bytes" })
		require.Equal(t, expected, settings[index].Value)
	}
}
