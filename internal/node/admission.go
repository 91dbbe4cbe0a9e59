package node

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/leadership"
)

const (
	// Held appends are tried again when their group's share allows, but within these bounds.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 10 * time.Millisecond
	// maxPressureSpread is the difference between the backlogs of equally fast nodes.
	maxPressureSpread = 0.2
)

// admissionDemand describes a new batch that asks for admission.
type admissionDemand struct {
	Client       *leadership.Client // nil without a connection
	Bytes        int
	Delay        time.Duration // since its arrival
	IsOvertaking bool          // other appends of its group are held
}

// admissionDecision is the result of admitAppend.
type admissionDecision uint8

// The decisions.
const (
	admissionGranted    admissionDecision = iota
	admissionOverloaded                   // the append may wait and ask again
	admissionDiskFull
)

// admitAppend charges demand only if it is granted. The caller then proposes it, and later releases the ticket.
func (g *group) admitAppend(demand admissionDemand) (admissionDecision, leadership.Ticket) {
	n, l := g.node, &g.node.leading
	var ticket leadership.Ticket
	needsDisk := !g.updateDisklessMode()
	isWindowFull := l.uncommittedBytes >= n.limits.uncommittedBytes && g.uncommittedBytes > 0
	switch {
	case g.id == ids.MetadataGroup:
		// One command runs at a time, and deleting a topic must work on a full disk.
	case needsDisk && n.disk.isFull(), g.IsOutOfSpace():
		return admissionDiskFull, ticket
	case needsDisk && !n.canSaveEntries(), isWindowFull, g.isAtLeaderBound():
		return admissionOverloaded, ticket
	case !n.config.Experiments.DisableAdmission:
		var isAdmitted bool
		ticket, isAdmitted = l.admission.Admit(n.now(), leadership.Append{
			Flow: &g.flow, Client: demand.Client, Bytes: demand.Bytes, Delay: demand.Delay, IsOvertaking: demand.IsOvertaking,
			GroupUncommittedBytes: g.uncommittedBytes, NodeUncommittedBytes: l.uncommittedBytes,
		})
		if !isAdmitted {
			return admissionOverloaded, ticket
		}
	}
	g.uncommittedBytes += demand.Bytes
	l.uncommittedBytes += demand.Bytes
	return admissionGranted, ticket
}

func (g *group) countUncommittedBytes() {
	size := 0
	if g.ledTerm != 0 {
		size = g.GetUncommittedBytes()
	}
	g.node.leading.uncommittedBytes += size - g.uncommittedBytes
	g.uncommittedBytes = size
}

// getBacklog takes this node's pressure, or the highest of its peers' up to maxPressureSpread above the median.
// One slow follower so holds back nothing, while nodes that are equally loaded act on the same figure.
func (n *Node) getBacklog() leadership.Backlog {
	backlog := leadership.Backlog{UncommittedBytes: n.leading.uncommittedBytes, OwnPressure: n.leading.health.Pressure}
	if n.disk.isFull() {
		backlog.OwnPressure = 0 // whatever is admitted commits without this disk
	} else if n.leading.prefersLedGroups {
		// No commit waits for this disk, and what it took as a follower is no measure of the led groups.
		backlog.OwnPressure = max(0, backlog.OwnPressure-followerPressure)
	}
	pressures, sheddingCount := []float64{backlog.OwnPressure}, 0.0
	for _, p := range n.peerList {
		if p.isClose && p.link.IsAlive && !p.health.IsFailed {
			if pressures = append(pressures, p.health.Pressure); p.health.IsServing() && !p.health.IsOverloaded {
				backlog.HasOtherLeader, backlog.OtherLeaderPressure = true, max(backlog.OtherLeaderPressure, p.health.Pressure)
			}
			if p.health.IsShedding {
				sheddingCount++
				backlog.SheddingPeerRate += (float64(p.health.BytesPerSecond) - backlog.SheddingPeerRate) / sheddingCount
			}
		}
	}
	slices.Sort(pressures)
	backlog.Pressure = max(backlog.OwnPressure, min(pressures[len(pressures)-1], pressures[len(pressures)/2]+maxPressureSpread))
	return backlog
}

func (r *AppendRequest) getClient() *leadership.Client {
	if r.Stream == nil {
		return nil
	}
	return &r.Stream.client
}

// getMaxDelay returns how long the append may wait for admission.
func (r *AppendRequest) getMaxDelay() time.Duration {
	if r.WaitForAdmission {
		return r.Timeout
	}
	return min(r.Timeout, r.node.leading.admission.GetMaxDelay(r.node.now(), r.getClient(), &r.group.flow))
}

// mayOvertake reports whether request can pass the group's held appends without reordering its connection.
func (g *group) mayOvertake(request *AppendRequest) bool {
	return request.Stream != nil && request.Stream.heldCount == 0 && g.CanPropose()
}

// mayHold reports whether request should wait. One that the share would delay for too long is refused now.
func (g *group) mayHold(request *AppendRequest) bool {
	n := g.node
	switch {
	case request.WaitForAdmission:
		return true // its sender bounds the bytes
	case len(g.heldAppends) >= maxHeldAppends:
		return false
	case g.exceedsCatchUpBound() && g.hasUnfillableGap():
		return false // only an operator can end that
	case !g.CanPropose():
		return true
	case g.heldBytes > 0 && n.leading.heldBytes >= n.limits.uncommittedBytes:
		return false
	}
	return n.leading.admission.EstimateDelay(n.now(), &g.flow, g.heldBytes) <= request.getMaxDelay()
}

func (g *group) holdAppend(request *AppendRequest) {
	g.heldAppends = append(g.heldAppends, request)
	g.countHeldAppend(request.Stream, 1, len(request.Batch))
	g.scheduleRetry()
}

func (g *group) countHeldAppend(stream *Stream, count, size int) {
	g.heldBytes += size
	g.node.leading.heldBytes += size
	if stream != nil {
		stream.heldCount += count
	}
}

func (g *group) releaseHeldAppends() {
	for len(g.heldAppends) > 0 {
		request := g.heldAppends[0]
		stream, size := request.Stream, len(request.Batch) // the request may be reused once it is done
		if g.attemptAppend(request, false) == appendDeferred {
			g.scheduleRetry()
			return
		}
		g.heldAppends[0] = nil
		g.heldAppends = g.heldAppends[1:]
		g.countHeldAppend(stream, -1, -size)
	}
}

// releaseWindowWaiters gives the room that commits have left to the groups that have waited longest.
// Otherwise each group would keep the part of the window that it has.
func (n *Node) releaseWindowWaiters() {
	for l := &n.leading; len(l.windowWaiters) > 0 && l.admission.HasHeavyRoom(n.now()); {
		g := l.windowWaiters[0]
		l.windowWaiters[0] = nil
		l.windowWaiters, g.isWindowWaiter = l.windowWaiters[1:], false
		g.releaseHeldAppends()
	}
}

// scheduleRetry paces a throttled group more finely than the node's tick.
func (g *group) scheduleRetry() {
	n := g.node
	if l := &n.leading; !g.isWindowWaiter && !l.admission.HasHeavyRoom(n.now()) {
		l.windowWaiters, g.isWindowWaiter = append(l.windowWaiters, g), true
	}
	if g.isRetryScheduled || !g.CanPropose() {
		return
	}
	g.isRetryScheduled = true
	delay := n.leading.admission.EstimateDelay(n.now(), &g.flow, 0)
	if delay == 0 {
		delay = maxRetryDelay // another bound holds the append, and a commit tries it again too
	}
	n.loop.After(min(max(delay, minRetryDelay), maxRetryDelay), func() {
		g.isRetryScheduled = false
		g.RequestFlush()
	})
}
