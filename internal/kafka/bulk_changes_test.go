package kafka

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
)

// pairingNode completes commands only in pairs, so that one without a concurrent command times out.
type pairingNode struct {
	*fakeNode
	commandMutex  sync.Mutex
	completeFirst func()
}

func (n *pairingNode) Execute(command controller.Command, timeout time.Duration, done func(error)) {
	n.commandMutex.Lock()
	defer n.commandMutex.Unlock()
	n.fakeNode.Execute(command, timeout, func(err error) {
		if n.completeFirst == nil {
			n.completeFirst = func() { done(err) }
			return
		}
		n.completeFirst()
		n.completeFirst = nil
		done(err)
	})
}

func TestBulkChangesOverlapAcrossTopics(t *testing.T) {
	h := startHarness(t, func(n *fakeNode, config *Config) { config.Node = &pairingNode{fakeNode: n} })
	h.createTopic("second", 3, nil)
	var growth kmsg.CreatePartitionsRequest
	var replacement kmsg.AlterConfigsRequest
	var increment kmsg.IncrementalAlterConfigsRequest
	for _, name := range []string{testTopic, "second"} {
		growth.Topics = append(growth.Topics, kmsg.CreatePartitionsRequestTopic{Topic: name, Count: 4})
		replacement.Resources = append(replacement.Resources, kmsg.AlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name})
		increment.Resources = append(increment.Resources, kmsg.IncrementalAlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: name})
	}
	c := h.connect()
	var errorCodes []int16
	for _, result := range exchange[*kmsg.CreatePartitionsResponse](c, &growth).Topics {
		errorCodes = append(errorCodes, result.ErrorCode)
	}
	for _, result := range exchange[*kmsg.AlterConfigsResponse](c, &replacement).Resources {
		errorCodes = append(errorCodes, result.ErrorCode)
	}
	for _, result := range exchange[*kmsg.IncrementalAlterConfigsResponse](c, &increment).Resources {
		errorCodes = append(errorCodes, result.ErrorCode)
	}
	for _, result := range exchange[*kmsg.DeleteTopicsResponse](c, &kmsg.DeleteTopicsRequest{TopicNames: []string{testTopic, "second"}}).Topics {
		errorCodes = append(errorCodes, result.ErrorCode)
	}
	require.Equal(t, make([]int16, 8), errorCodes)
}
