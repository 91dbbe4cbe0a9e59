package peers

import "time"

const (
	// maxQueueDelay bounds raft.Link.QueueDelay, which grows for as long as a lane delivers in one direction only. It is
	// about the time that a link's window of entries takes at 40 kB/s.
	maxQueueDelay = 5 * time.Minute
	// maxFrameWait bounds the growth since the latest frame, because a proxy can acknowledge data and never deliver it.
	maxFrameWait = 15 * time.Second
)

func (p *Peer) resetQueueDelay() { p.pingWaitStart, p.provenQueueDelay, p.Link.QueueDelay = 0, 0, 0 }

func (p *Peer) recordPong(sendTime, roundTrip time.Duration) {
	p.pingWaitStart, p.provenQueueDelay = sendTime, min(roundTrip, maxQueueDelay)
	if sendTime >= p.lastPing {
		p.pingWaitStart = 0
	}
}

// getPendingDelay is at least the age of the oldest unanswered ping.
func (p *Peer) getPendingDelay(now time.Duration) time.Duration {
	if p.pingWaitStart == 0 {
		return p.provenQueueDelay
	}
	return min(max(p.provenQueueDelay, now-p.pingWaitStart), maxQueueDelay)
}

// recordLiveFrame counts the age of an unanswered ping as queueing, because the lane still delivers.
func (p *Peer) recordLiveFrame(now time.Duration) {
	p.provenQueueDelay = p.getPendingDelay(now)
	p.updateQueueDelay(now)
}

// updateQueueDelay also counts that age between frames, one of which can take longer than a group's timeout. The kernel
// ends a connection that makes no progress, after which the lane either reconnects or refuses frames.
func (p *Peer) updateQueueDelay(now time.Duration) {
	p.Link.QueueDelay = p.provenQueueDelay
	if !p.isLiveLaneRefusing {
		p.Link.QueueDelay = min(p.getPendingDelay(now), p.provenQueueDelay+maxFrameWait)
	}
}
