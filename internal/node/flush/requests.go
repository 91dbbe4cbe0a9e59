package flush

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/node/group"
	"pacelog/internal/node/process"
	"pacelog/internal/storage/vfs"
)

const (
	// maxRequestPressure is the flush pressure up to which requested flushes start. At four times this value, a lasting
	// backlog starts a deferral.
	maxRequestPressure = load.BacklogThreshold / 8
	// guaranteedRequestRate is the bytes per second of requested flushes that start at any pressure.
	guaranteedRequestRate = 1 << 20
)

// RequestFlush is FlushEverything on behalf of a peer. A returning node asks for all groups at once, and their batches
// together would count as a backlog of live appends, so the requests wait for room in order of arrival.
func (q *Flusher) RequestFlush(g *group.Group) {
	if g.ID == ids.MetadataGroup {
		q.FlushEverything(g) // the peer's other groups may wait for the catalog
	} else if f := getState(g); !f.isRequested {
		f.isRequested, q.requested = true, append(q.requested, g)
		q.StartRequestedFlushes()
	}
}

// StartRequestedFlushes runs in each tick, after the calls of TickFlush.
func (q *Flusher) StartRequestedFlushes() {
	for len(q.requested) > 0 && (q.GetFlushPressure() < maxRequestPressure || q.Now() >= q.guaranteedRequestTime) {
		g := q.requested[0]
		q.requested[0], q.requested, getState(g).isRequested = nil, q.requested[1:], false
		if g.IsClosed || g.GetUnflushedBytes() == 0 {
			continue
		}
		addedBytes := min(g.GetUnflushedBytes(), q.Limits.FlushBytes) // TickFlush has counted the rest
		q.queuedBytes += addedBytes
		startTime := min(max(q.guaranteedRequestTime, q.Now()-process.TickInterval), q.Now())
		q.guaranteedRequestTime = startTime + time.Duration(vfs.AlignUp(addedBytes))*time.Second/guaranteedRequestRate
		q.FlushEverything(g)
	}
}
