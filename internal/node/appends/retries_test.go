package appends

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/batch"
	"pacelog/internal/controller"
	"pacelog/internal/ids"
	"pacelog/internal/node/admission"
	"pacelog/internal/node/componenttest"
	"pacelog/internal/node/group"
	"pacelog/internal/node/producers"
	"pacelog/internal/replica"
	"pacelog/internal/version"
)

// retryHost counts the attempts of appends, and lets the test finish their comparisons.
type retryHost struct {
	Admission
	Reads
	group        *group.Group
	catalog      *controller.Catalog
	attemptCount int
	comparisons  []func(error)
}

func (h *retryHost) GetClusterVersion() version.Cluster {
	h.attemptCount++
	return version.Cluster2
}

func (h *retryHost) GetCatalog() *controller.Catalog                                 { return h.catalog }
func (*retryHost) RequestRoom(int) (bool, time.Duration)                             { return true, 0 }
func (*retryHost) ReleaseTicket(*group.Group, admission.Ticket, time.Duration, bool) {}
func (*retryHost) CountCommit(_, _ time.Duration)                                    {}
func (h *retryHost) ConfirmLeader(_ ids.Group, done func(*group.Group, error))       { done(h.group, nil) }

func (h *retryHost) CompareStoredBatch(_ *group.Group, _ batch.Batch, _ bool, _ int64, _ time.Duration, done func(error)) {
	h.comparisons = append(h.comparisons, done)
}

func TestRetryIsNotAttemptedAgainBeforeItsComparisonEnds(t *testing.T) {
	const producerCount = 100
	f := componenttest.NewFixture(t)
	g := f.AddLeader(0)
	host := &retryHost{group: g, catalog: controller.NewCatalog()}
	var s Service
	s.Init(f.Context, Dependencies{Directory: host, Groups: f.Groups, Admission: host, Access: host, Reads: host, Metadata: host})
	duplicateCount := 0
	for producerID := range uint64(producerCount) {
		data := batch.Build(make([]batch.Record, 1))
		binary.BigEndian.PutUint64(data[43:], producerID)
		binary.BigEndian.PutUint16(data[51:], 0) // the epoch
		binary.BigEndian.PutUint32(data[53:], 0) // the sequence
		proposal := replica.Proposal{Batch: data, Completer: replica.CompleterFunc(func(replica.Outcome) {})}
		g.Propose(&proposal, new(g.Deduplicate(&proposal)))
		f.SyncReplica(g)
		s.StartAppend(&Request{Group: g.ID, Batch: data, Stream: &Stream{}, Timeout: time.Minute, Done: func(result Result) {
			require.NoError(t, result.Err)
			require.True(t, result.IsDuplicate)
			duplicateCount++
		}})
	}
	require.Len(t, host.comparisons, producerCount)
	for index, finishComparison := range host.comparisons {
		s.ReleaseHeldAppends(g)
		finishComparison(replica.ErrDuplicate)
		f.RunFor(time.Millisecond)
		require.Equal(t, index+1, duplicateCount)
	}
	require.Equal(t, 2*producerCount, host.attemptCount)
	require.False(t, s.HasHeldAppends(g))
}

func TestChangeOfAGroupAttemptsABoundedCountOfLoadingFlows(t *testing.T) {
	const producerCount = 4 * maxLoadingAttemptCount
	f := componenttest.NewFixture(t)
	g := f.AddLeader(0)
	g.AddProducerGap() // the store never loads
	host := &retryHost{group: g, catalog: controller.NewCatalog()}
	var s Service
	s.Init(f.Context, Dependencies{Directory: host, Groups: f.Groups, Admission: host, Access: host, Reads: host, Metadata: host})
	for producerID := range uint64(producerCount) {
		data := batch.Build(make([]batch.Record, 1))
		binary.BigEndian.PutUint64(data[43:], producerID)
		s.StartAppend(&Request{Group: g.ID, Batch: data, Stream: &Stream{}, Timeout: time.Minute, Done: func(result Result) {
			require.ErrorIs(t, result.Err, replica.ErrProducerLoading)
		}})
	}
	s.ReleaseHeldAppends(g)
	require.Equal(t, producerCount+maxLoadingAttemptCount, host.attemptCount)
	f.RunFor(2 * producers.MaxProducerLoadDelay)
	s.ReleaseHeldAppends(g)
	require.False(t, s.HasHeldAppends(g), "a skipped flow has outlasted its timeout")
}
