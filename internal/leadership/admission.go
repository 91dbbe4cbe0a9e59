package leadership

import "time"

const (
	admissionInterval = 100 * time.Millisecond
	// minShareBytes keeps every group moving under any overload.
	minShareBytes = 16 << 10
	// restingShareBytes is the share of a node without a queue. It holds 200 ms of a group at 30 times the
	// fleet's mean rate, and delays other groups by only 10 ms on a 100 MiB/s disk when a flood begins.
	restingShareBytes = 1 << 20
	maxShareBytes     = 16 << 20
	// baseLatencyWindow is how long the lowest commit latency is taken for the latency without a queue.
	baseLatencyWindow = 30 * time.Second
)

// Admission bounds each group's uncommitted bytes by one share, equal for all groups of a node. The share
// shrinks while commits queue, so the groups with the most in flight are refused first and a quiet group
// never is.
type Admission struct {
	shareBytes int
	peakBytes  int
	latency    average
	updateTime time.Duration
	wasQueued  bool

	baseLatency, nextBaseLatency time.Duration
	baseTime                     time.Duration
}

// NewAdmission returns the admission control of an idle node.
func NewAdmission() *Admission { return &Admission{shareBytes: restingShareBytes} }

// ShareBytes returns the current share.
func (a *Admission) ShareBytes() int { return a.shareBytes }

// Admit reports whether a group with uncommittedBytes may take another append.
func (a *Admission) Admit(uncommittedBytes int) bool {
	a.peakBytes = max(a.peakBytes, uncommittedBytes)
	return uncommittedBytes < a.shareBytes
}

// ObserveCommit records the time from a proposal to its commit.
func (a *Admission) ObserveCommit(latency time.Duration) {
	a.latency.add(latency)
	if a.nextBaseLatency == 0 || latency < a.nextBaseLatency {
		a.nextBaseLatency = latency
	}
	if a.baseLatency == 0 || latency < a.baseLatency {
		a.baseLatency = latency
	}
}

// Update adjusts the share. pressure is the backlog of the replicas that commits depend on, from 0 to 1.
func (a *Admission) Update(now, latencyTarget time.Duration, pressure float64) {
	if now-a.updateTime < admissionInterval {
		return
	}
	isQueued := a.latency.take()-a.baseLatency > latencyTarget*3/10 || pressure > slowPressure/2
	switch {
	case isQueued && a.wasQueued:
		a.shareBytes = max(minShareBytes, min(a.shareBytes, max(a.peakBytes, a.shareBytes/2))*3/4)
	case !isQueued:
		a.shareBytes = min(a.shareBytes+a.shareBytes/8, max(restingShareBytes, 2*a.peakBytes), maxShareBytes)
	}
	a.updateTime, a.wasQueued, a.peakBytes = now, isQueued, 0
	if now-a.baseTime > baseLatencyWindow && a.shareBytes >= restingShareBytes || now-a.baseTime > 10*baseLatencyWindow {
		a.baseTime, a.baseLatency, a.nextBaseLatency = now, a.nextBaseLatency, 0
	}
}
