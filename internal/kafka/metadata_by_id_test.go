package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Java sends an empty name with the ID, and would remember it as the topic's name if the response repeated it.
func TestMetadataHasNoNameForAnUnknownTopicID(t *testing.T) {
	request := &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(""), TopicID: [16]byte{1}}}}
	topic := exchange[*kmsg.MetadataResponse](startHarness(t).connect(), request).Topics[0]
	requireCode(t, kerr.UnknownTopicID, topic.ErrorCode)
	require.Equal(t, request.Topics[0].TopicID, topic.TopicID)
	require.Nil(t, topic.Topic)
}
