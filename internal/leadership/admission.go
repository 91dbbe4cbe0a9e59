package leadership

import "time"

const (
	// maxBurstBytes is what a group may append at once, on top of its share. It covers the appends that
	// arrive together after a stall of 300 ms at 3,000 appends/s.
	maxBurstBytes = 1 << 20
	burstDuration = 250 * time.Millisecond
	// A connection is light while it sends less than 1/lightClientDivisor of the light share, in bursts of at
	// most lightBurstBytes. In a throttled group, light connections go first and have that share to themselves.
	lightClientDivisor = 2
	lightBurstBytes    = 48 << 10
	// A group is quiet while it uses less than 1/quietDivisor of its share and is not throttled.
	quietDivisor = 4
	// maxQuietBatchBytes is the batch size above which a producer is taken to prefer throughput to latency.
	maxQuietBatchBytes = 32 << 10
	// bulkDuration is how long such a batch keeps its group from being quiet. The small batches that a bulk
	// loader sends in between must not make its connection count as shared.
	bulkDuration = 10 * time.Second
	// recentDuration is how long a throttled append, or a connection's quiet append, is remembered.
	recentDuration = time.Second
	// windowDivisor exempts the groups with less than that part of the node's window from it.
	windowDivisor = 64

	// MaxDelay is how long an append may wait for admission. Waiting slows a client to the node's rate,
	// whereas a refusal costs it a backoff and the node a second copy of the batch.
	MaxDelay = time.Second
	// maxSharedDelay replaces MaxDelay on a connection that also carries quiet groups, because Kafka
	// answers in order.
	maxSharedDelay = 10 * time.Millisecond
)

// bucket is a leaky bucket of bytes. Its rate may change between calls.
type bucket struct {
	level     float64
	drainTime time.Duration
}

func (b *bucket) drain(now time.Duration, bytesPerSecond float64) float64 {
	b.level, b.drainTime = max(0, b.level-bytesPerSecond*(now-b.drainTime).Seconds()), now
	return b.level
}

// Flow is the admission state of one group. The zero value is ready to use.
type Flow struct {
	shared, light bucket
	// The group counts as throttled, and its light connections too, until these times.
	throttledUntil, lightThrottledUntil time.Duration
	bulkUntil                           time.Duration

	interval                     uint64
	intervalBytes, previousBytes int
	protectedBytes               int // the part of intervalBytes that a cut for latency must leave room for
}

// IsThrottled reports whether an append of the group had to wait recently.
func (f *Flow) IsThrottled(now time.Duration) bool { return now < f.throttledUntil }

// Client is the admission state of one connection. The zero value is ready to use.
type Client struct {
	sent           bucket
	throttledUntil time.Duration
	// quietFlow is the group of the latest quiet append, until quietUntil.
	quietFlow  *Flow
	quietUntil time.Duration
}

// GetMaxDelay returns how long an append of the connection to flow may wait. The receiver may be nil.
func (c *Client) GetMaxDelay(now time.Duration, flow *Flow) time.Duration {
	if c != nil && now < c.quietUntil && c.quietFlow != flow && now >= c.quietFlow.bulkUntil {
		return maxSharedDelay
	}
	return MaxDelay
}

// Append is a batch that asks for admission.
type Append struct {
	Flow   *Flow
	Client *Client // nil without a connection
	Bytes  int
	// IsOvertaking means that appends of other connections wait before this one.
	IsOvertaking                                bool
	GroupUncommittedBytes, NodeUncommittedBytes int
}

// Admission limits each group of a node to one byte rate, the share. It is equal for all groups, so the
// busiest are throttled first and a quiet one never is.
type Admission struct {
	shareController
}

// NewAdmission returns the admission control of an idle node.
func NewAdmission() *Admission { return &Admission{newShareController()} }

func getBurstBytes(share float64) float64 {
	return max(min(maxBurstBytes, share*burstDuration.Seconds()), share*maxSharedDelay.Seconds())
}

// Admit charges the append and returns true, or returns false if it must wait. isQuiet marks an append
// whose commit latency belongs in ObserveCommit.
func (a *Admission) Admit(now time.Duration, request Append) (isAdmitted, isQuiet bool) {
	flow, client, size := request.Flow, request.Client, float64(request.Bytes)
	if request.Bytes > maxQuietBatchBytes {
		flow.bulkUntil = now + bulkDuration
	}
	isLight := client != nil && client.sent.drain(now, a.lightShare/lightClientDivisor)+size <= lightBurstBytes
	isOverShare := flow.shared.drain(now, a.share) > getBurstBytes(a.share)
	windowBytes := a.getWindowBytes()
	isOverWindow := request.NodeUncommittedBytes >= windowBytes && request.GroupUncommittedBytes >= windowBytes/windowDivisor
	isHeavy := flow.IsThrottled(now) || float64(flow.previousBytes) > restingShare*shareInterval.Seconds()
	isQueueing := isHeavy && a.floodWindowBytes > 0 && request.GroupUncommittedBytes >= a.floodWindowBytes
	a.current.isWindowFull = a.current.isWindowFull || isOverWindow
	if isOverShare || isOverWindow || isQueueing || request.IsOvertaking {
		if isLight && flow.light.drain(now, a.lightShare) > getBurstBytes(a.lightShare) {
			isLight, flow.lightThrottledUntil = false, now+recentDuration
		}
		if !isLight {
			flow.throttledUntil, a.current.isThrottled = now+recentDuration, true
			if client != nil {
				client.throttledUntil = now + recentDuration
			}
			return false, false
		}
		flow.light.level += size
		a.current.lightBytes += request.Bytes
	} else {
		flow.shared.level += size
		a.countBytes(flow, request.Bytes, flow.IsThrottled(now), isLight)
	}
	a.current.totalBytes += request.Bytes
	isQuietGroup := now >= max(flow.throttledUntil, flow.bulkUntil) &&
		float64(max(flow.previousBytes, flow.intervalBytes)) < a.share*shareInterval.Seconds()/quietDivisor
	if client != nil {
		// The bound lets a connection become light again soon after its flood.
		client.sent.level = min(client.sent.level+size, 4*lightBurstBytes)
		if isQuietGroup {
			client.quietFlow, client.quietUntil = flow, now+recentDuration
		}
	}
	return true, isQuietGroup || isLight && now >= max(flow.lightThrottledUntil, client.throttledUntil)
}

func (a *Admission) countBytes(flow *Flow, size int, isThrottled, isLight bool) {
	if flow.interval != a.intervalCount {
		if flow.previousBytes = 0; flow.interval+1 == a.intervalCount {
			flow.previousBytes = flow.intervalBytes
		}
		flow.interval, flow.intervalBytes, flow.protectedBytes = a.intervalCount, 0, 0
	}
	flow.intervalBytes += size
	a.current.peakBytes = max(a.current.peakBytes, flow.intervalBytes)
	switch {
	case size > maxQuietBatchBytes:
		a.current.bulkBytes += size
	case isThrottled:
	case isLight:
		flow.protectedBytes += size / 2 // it has the light share too
	default:
		flow.protectedBytes += size
	}
	a.current.protectedPeakBytes = max(a.current.protectedPeakBytes, flow.protectedBytes)
}

// EstimateDelay returns how long the share makes an append wait behind queuedBytes of its group.
func (a *Admission) EstimateDelay(now time.Duration, flow *Flow, queuedBytes int) time.Duration {
	excess := flow.shared.drain(now, a.share) + float64(queuedBytes) - getBurstBytes(a.share)
	return time.Duration(max(0, excess) / a.share * float64(time.Second))
}
