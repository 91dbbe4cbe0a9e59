package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/storage/segment"
	"pacelog/internal/version"
)

func TestOldRetryIsVerifiedOnlyIfNoRecoveryCanHaveLostIt(t *testing.T) {
	t.Parallel()
	const retriedOffset = 1 // and sequence
	for name, test := range map[string]struct {
		changeState func(*State)
		isVerified  bool
	}{
		"no loss":       {func(*State) {}, true},
		"later loss":    {func(s *State) { s.lostRanges = []segment.Range{{Start: retriedOffset + 1, End: 4}} }, true},
		"listed loss":   {func(s *State) { s.lostRanges = []segment.Range{{Start: retriedOffset, End: 4}} }, false},
		"unlisted loss": {func(s *State) { s.unlistedLossEnd = new(int64(4)) }, false},
		"deleted":       {func(s *State) { s.unlistedLossEnd, s.LogStart = new(int64(4)), retriedOffset+1 }, true},
	} {
		h := newLeader(t)
		h.ProposeClusterVersion(version.Cluster5)
		for sequence := range int32(2 * windowLength) {
			require.NoError(t, h.appendKafka(7, 0, sequence, 1).Err)
		}
		test.changeState(&h.state)
		outcome := h.append(Proposal{Batch: buildBatch(7, 0, retriedOffset, 1), Fingerprint: batch.Fingerprints{HasUniqueSequences: true}})
		require.Equal(t, Outcome{Err: ErrDuplicate, BaseOffset: windowLength, IsVerified: test.isVerified}, outcome, name)
	}
}

func TestMergeKeepsABatchThatCompactionHasSplit(t *testing.T) {
	t.Parallel()
	var remembered, scanned producer
	remembered.record(&producerSequence{check: uint64(newKafkaCheck(10, batch.HashFlag|1))}, 100, 0)
	for _, sequence := range []int64{0, 5} {
		scanned.record(&producerSequence{sequence: sequence, check: uint64(newKafkaCheck(5, 0))}, 100+sequence, 0)
	}
	merged := mergeProducers(scanned, remembered)
	require.Equal(t, remembered.window[:1], merged.window[:merged.windowCount])
}
