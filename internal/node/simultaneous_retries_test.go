package node

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/node/flush"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// With a read per retry, thousands of retries take seconds, and their group changes its leader.
func TestSimultaneousRetriesShareTheReadOfASpan(t *testing.T) {
	t.Parallel()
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
	require.Less(t, readCount, producerCount/4)
}

// compareSimultaneously compares retries with the last records of the log, and returns the results.
func (s *scenario) compareSimultaneously(retries []*AppendRequest) []error {
	s.runFor(2 * flush.MaxUnsyncedAge)
	for _, m := range s.members {
		s.restartWithReadHook(m, func(string, int64, int64) error { return nil })
		s.runFor(3 * time.Second)
	}
	s.runFor(2 * flush.MaxUnsyncedAge)
	leader, results := s.findLeader(), make([]error, len(retries))
	leader.loop.Post(func() {
		leader.node.process.Limits.ColdReadBytes = 3 << 20 // three searches run at once
		for index, retry := range slices.Backward(retries) {
			offset := leader.getGroup().GetState().NextOffset - int64(len(retries)-index)
			leader.node.reads.CompareStoredBatch(leader.getGroup(), retry.Batch, false, offset, math.MaxInt64, func(err error) {
				require.NoError(s.t, results[index], "offset %d has two results", offset)
				results[index] = err
			})
		}
	})
	s.waitUntil("all retries are compared", func() bool { return !slices.Contains(results, nil) })
	return results
}

func TestSharedReadGivesEachRetryItsOwnResult(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{1, 50_000} {
		s := newScenario(t)
		var retries []*AppendRequest
		var expected []error
		appendRecord := func(result error) {
			c, value := s.connectProducer(), fmt.Sprintf("%*d", valueBytes, len(retries))
			require.NoError(t, c.sendRequest(s.findLeader(), c.buildRequest(0, value)))
			if errors.Is(result, replica.ErrSequenceConflict) {
				value = "changed"
			}
			retries, expected = append(retries, c.buildRequest(0, value)), append(expected, result)
		}
		s.abandonAppends(func() {
			appendRecord(replica.ErrAppendLost)
			appendRecord(replica.ErrAppendLost)
		}, func() {})
		for range 10 {
			appendRecord(replica.ErrDuplicate)
			appendRecord(replica.ErrSequenceConflict)
		}
		require.Equal(t, expected, s.compareSimultaneously(retries), "values of %d bytes", valueBytes)
	}
}
