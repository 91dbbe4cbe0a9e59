package kafka

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"pacelog/internal/controller"
	"pacelog/internal/kafka/coordinator"
)

func TestWildcardFallbackOnAnOutdatedCatalogDoesNotHideACommit(t *testing.T) {
	h := startHarness(t)
	_, c := restoreConsumerGroup(h)
	const partitionCount = 50_000 // their offsets exceed the limit of a consumer group
	outdated := *h.node.GetCatalog()
	topic := *outdated.Topics[testTopic]
	topic.Groups = slices.Repeat(topic.Groups[:1], partitionCount)
	outdated.Topics = maps.Clone(outdated.Topics)
	outdated.Topics[testTopic] = &topic
	h.node.catalog.Store(&outdated)
	h.node.electLeader(1)
	c.requireOffset(restoredLogStart)

	h.execute(controller.Command{DeleteTopic: &controller.DeleteTopic{Name: testTopic}})
	h.createTopic(testTopic, 1, nil)
	requireCode(t, nil, c.commit(9))
	current := h.node.catalog.Swap(&outdated)
	updateCatalog := func(string) int16 { // runs between the selection of the offsets and their confirmation
		h.node.catalog.Store(current)
		return 0
	}
	topics := []kmsg.OffsetFetchRequestGroupTopic{{Topic: testTopic, Partitions: []int32{0}}}
	results, code := h.server.coordinator.FetchOffsets(t.Context(), kmsg.OffsetFetchRequestGroup{Group: testGroup, Topics: topics}, coordinator.Client{}, false, updateCatalog)
	requireCode(t, nil, code)
	require.EqualValues(t, 9, results[0].Partitions[0].Offset)
}
