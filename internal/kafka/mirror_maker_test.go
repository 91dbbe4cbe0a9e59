package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

func TestOwnSettingIsReadOnlyForMirrorMaker(t *testing.T) {
	h := startHarness(t)
	h.createTopic("state", 1, map[string]string{controller.CompactionRetainBytesSetting: "1048576"})
	request := &kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{
		{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "state"},
	}}
	for clientID, expected := range map[string][]string{
		"adminclient-1": nil,
		"pacelog->kafka|MirrorSourceConnector|replication-source-admin": {controller.CompactionRetainBytesSetting, controller.LeaderRackSetting, controller.KeyLookupSetting},
	} {
		c := h.connect()
		_, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, request, 0))
		require.NoError(t, err)
		var readOnlyNames []string
		for _, setting := range receive[*kmsg.DescribeConfigsResponse](c, request).Resources[0].Configs {
			if setting.ReadOnly {
				readOnlyNames = append(readOnlyNames, setting.Name)
			}
		}
		require.ElementsMatch(t, expected, readOnlyNames)
	}
}
