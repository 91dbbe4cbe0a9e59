package peers

import "time"

// maxQueueDelay bounds raft.Link.QueueDelay, which grows for as long as a lane delivers in one direction only.
const maxQueueDelay = 30 * time.Second

func (p *Peer) resetQueueDelay() { p.pingWaitStart, p.Link.QueueDelay = 0, 0 }

func (p *Peer) recordPong(sendTime, roundTrip time.Duration) {
	p.pingWaitStart, p.Link.QueueDelay = sendTime, min(roundTrip, maxQueueDelay)
	if sendTime >= p.lastPing {
		p.pingWaitStart = 0
	}
}

// recordLiveFrame counts the age of an unanswered ping as queueing, because the lane still delivers.
func (p *Peer) recordLiveFrame(now time.Duration) {
	if p.pingWaitStart != 0 {
		p.Link.QueueDelay = min(max(p.Link.QueueDelay, now-p.pingWaitStart), maxQueueDelay)
	}
}
