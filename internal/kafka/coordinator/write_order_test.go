package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedDeletionSupersedesOnlyEarlierCommits(t *testing.T) {
	var order writeOrder
	var earlier, later CommitStream
	order.assignSequence(&earlier)
	for partition := range int32(3 * maxDeletionCount) {
		key := topicPartition{"topic", partition}
		write := order.registerOffsets("group", []topicPartition{key})
		order.recordDeletion(write, writeScope{groupID: "group", key: key})
		write.release()
	}
	order.assignSequence(&later)
	require.LessOrEqual(t, len(order.deletionSequences), maxDeletionCount)
	require.True(t, order.mayBeDeletedAfter("group", topicPartition{"topic", 0}, earlier.arrivalSequence))
	require.False(t, order.mayBeDeletedAfter("group", topicPartition{"topic", 0}, later.arrivalSequence))
}
