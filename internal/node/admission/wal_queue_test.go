package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pacelog/internal/load"
)

// The other leaders keep half a second of writes in the WAL's queue, also during probes.
func TestQueueOfTheWALWidensNoWindow(t *testing.T) {
	const diskRate, commitLatency, commitBytes = 10e6, 500 * ms, 1_000_000
	w := newWindow()
	w.budget, w.roundTrip = load.DivideTarget(50*ms), 2*ms
	w.device, w.walQueueBytes = load.Device{BytesPerSecond: diskRate, SyncTime: 3 * ms}, diskRate/2
	for now := commitLatency; now < 20*time.Second; now += commitLatency {
		w.base.startProbeIfDue(now, time.Unix(0, int64(now)), true, 0)
		w.step.recordFullWindow(now, false)
		w.drain.recordAdmission(commitBytes, true)
		w.drain.recordLoopDelay(20 * ms)
		w.recordCommit(now, commitBytes, commitLatency)
	}
	require.Less(t, w.getBaseLatency(), 10*ms)
	require.Zero(t, w.computeAllowance())
	require.Less(t, w.getLimit(), commitBytes/5)
}
