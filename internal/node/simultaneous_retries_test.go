package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/expectedtest"
	"pacelog/internal/node/flush"
	"pacelog/internal/version"
)

// With a read per retry, thousands of retries take seconds, and their group changes its leader.
func TestSimultaneousRetriesShareTheReadOfASpan(t *testing.T) {
	const producerCount = 40
	s := newScenarioAtVersion(t, version.Cluster2)
	var requests []*AppendRequest
	for range producerCount {
		c := s.connectProducer()
		request := c.buildRequest(0, "value")
		require.NoError(t, c.sendRequest(s.findLeader(), request))
		requests = append(requests, request)
	}
	s.runFor(2 * flush.MaxUnsyncedAge)
	readCount := 0
	for _, m := range s.members {
		s.restartWithReadHook(m, func(name string, _, _ int64) error {
			if strings.HasSuffix(name, ".seg") {
				readCount++
			}
			return nil
		})
		s.runFor(3 * time.Second)
	}
	s.runFor(2 * flush.MaxUnsyncedAge)
	readCount = 0
	duplicateCount := 0
	for _, request := range requests {
		request.Done = func(result AppendResult) {
			require.NoError(t, result.Err)
			require.True(t, result.IsDuplicate)
			duplicateCount++
		}
	}
	slices.Reverse(requests) // only reads in ascending order share a cached cursor
	s.findLeader().node.Append(requests...)
	s.waitUntil("all retries are answered", func() bool { return duplicateCount == producerCount })
	var err error
	if readCount >= producerCount {
		err = fmt.Errorf("%d retries caused %d segment reads", producerCount, readCount)
	}
	expectedtest.RequireFailure(t, err, "segment reads")
}
