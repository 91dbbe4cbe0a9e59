package producerstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/storage/iosched"
	"pacelog/internal/wire"
)

// hungJobHost runs no submitted job.
type hungJobHost struct {
	*testReplica
	pendingReads []iosched.Job
}

func (h *hungJobHost) SubmitJob(job iosched.Job) {
	if job.Class == iosched.BackfillRead {
		h.pendingReads = append(h.pendingReads, job)
	}
}

func TestRequestsForAHungChunkShareItsRead(t *testing.T) {
	const requestCount, requestInterval = 48, 10 * time.Second
	source := newTestReplicas(t, 1, 1)[0]
	newModel(100).evictRandomKeys(100, source)
	source.waitUntilSettled()
	host := &hungJobHost{testReplica: source}
	source.host = host
	var request wire.Writer
	request.PutInt(0)
	runID{}.encode(&request)
	encodeRange(&request, source.runs[0].Range)
	var replyCount, chunkCount int
	for range requestCount {
		source.ServeChunk(request.Buffer, func(chunk []byte) {
			replyCount++
			chunkCount += min(len(chunk), 1)
		})
		source.scheduler.RunFor(requestInterval)
	}
	require.Len(t, host.pendingReads, 2, "the first read, and its repeat after a minute")

	for _, job := range []iosched.Job{host.pendingReads[1], host.pendingReads[0]} {
		job.Run()
		job.Done()
		require.Equal(t, requestCount, replyCount)
		require.Equal(t, maxChunkReplyCount, chunkCount)
		require.Empty(t, source.chunkReads)
	}
}
