package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/controller"
	"pacelog/internal/ids"
)

func TestConcurrentCreationsShareBatches(t *testing.T) {
	t.Parallel()
	const topicCount = 20
	runAtEachVersion(t, func(t *testing.T, s *scenario) {
		metadataGroup := s.leader.node.groups.FindGroup(ids.MetadataGroup)
		startIndex := metadataGroup.GetCommitIndex()
		results := map[int][]error{}
		for index := range 2 * topicCount { // each name twice in a row
			creation := &controller.CreateTopic{Name: fmt.Sprint("new-", index/2), GroupCount: 2, ReplicaCount: 3}
			s.members[index%len(s.members)].node.Execute(controller.Command{CreateTopic: creation}, time.Minute, func(err error) {
				results[index/2] = append(results[index/2], err)
			})
		}
		groupIDs := map[ids.Group]bool{}
		for index := range topicCount {
			s.waitUntil("both commands return", func() bool { return len(results[index]) == 2 })
			success, failure := results[index][0], results[index][1]
			if success != nil {
				success, failure = failure, success
			}
			require.NoError(t, success)
			require.ErrorContains(t, failure, "already exists")
		}
		s.requireConvergence()
		for index := range topicCount {
			for _, id := range s.leader.node.GetCatalog().Topics[fmt.Sprint("new-", index)].Groups {
				groupIDs[id] = true
			}
		}
		require.Len(t, groupIDs, 2*topicCount)
		require.Less(t, metadataGroup.GetCommitIndex()-startIndex, uint64(topicCount/2))
	})
}
