package catchup

import (
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/load"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/segment"
)

const (
	// refreshInterval is how often a backfill rereads its replica's gaps and priority.
	refreshInterval = 250 * time.Millisecond
	// Queries repeat after minQueryInterval, doubling up to maxQueryInterval, while no source holds the
	// gap. Otherwise they repeat after runningQueryInterval or queuedQueryInterval.
	minQueryInterval     = 20 * time.Millisecond
	maxQueryInterval     = time.Second
	runningQueryInterval = 500 * time.Millisecond
	queuedQueryInterval  = 5 * time.Second
	// offerWait is how long a gap that has one offer waits for the others.
	offerWait = 50 * time.Millisecond
	// maxProgressAge is the time without a block after which the transfers count as stalled.
	maxProgressAge = 2 * time.Second
	// meterTickCount is the number of ticks over which reported rates are averaged.
	meterTickCount = 40
)

// NoOfferDecision is the Progress.Decision of a gap without a source.
const NoOfferDecision = "no live member has offered the start of the gap"

// backfill is the receiver's state for one group, or for its offsets from minOffset up to the next part; see split.go.
type backfill struct {
	group         ids.Group
	minOffset     int64
	nextPart      *backfill
	addedTime     time.Duration
	refreshTime   time.Duration // of the next refresh
	priority      priority
	bytesAhead    int64          // see rankBackfills
	meter         load.RateMeter // of receivedBytes
	receivedBytes int64

	gap          segment.Range      // the oldest range that has not been received; empty if there is none
	laterOffsets int64              // in the gaps after it
	skippedEnd   int64              // no source offers the gaps below it, so the later ones go first
	disk         *iosched.Scheduler // not nil while there is a gap or an unwritten block
	sources      []Source
	offers       []offer
	plan         plan
	hasPlan      bool
	lastSource   ids.Node // of the previous stream for this gap
	stream       *inboundStream

	queryTime     time.Duration // of the last query
	queryInterval time.Duration // after which to repeat it while there is no plan
	missingOffers int

	writer
}

// receiver plans, orders and requests the backfill of the local replicas.
type receiver struct {
	*environment
	window           *window
	backfills        []*backfill
	backfillsByGroup map[ids.Group]*backfill // the first parts
	running          []*backfill             // those with a stream, least recently requested first
	ranking          ranking
	sourceSpeeds     map[ids.Node]*sourceSpeed
	retrialCount     int // of slow sources, in this catch-up
	splitRetryCount  int // likewise; see splitRetryDelay
	lastStreamID     uint64
	remainingBytes   int64 // as of the last tick
	unwrittenBytes   int64
	unwrittenByDisk  map[*iosched.Scheduler]int64
	abandoned        []abandonedRequest
	abandonedExpiry  time.Duration
	fixedRateBucket  load.TokenBucket // for Options.FixedBytesPerSecond
	tickTime         time.Duration
	nextLogTime      time.Duration
	progressTime     time.Duration // when blocks last arrived
	meter            load.RateMeter
	totals           Status

	meanUnwrittenBytes int64 // over meterTickCount

	externalRequests []externalRequest
	externalBytes    int64 // their part of window.usedBytes
}

func newReceiver(shared *environment, receiveWindow *window) *receiver {
	return &receiver{
		environment: shared, window: receiveWindow, tickTime: shared.loop.Now(),
		backfillsByGroup: map[ids.Group]*backfill{}, sourceSpeeds: map[ids.Node]*sourceSpeed{},
		unwrittenByDisk: map[*iosched.Scheduler]int64{},
		// A source may still hold streams of this node's previous process.
		lastStreamID: uint64(shared.loop.GetWallTime().UnixMicro()),
	}
}

func (b *backfill) hasGap() bool { return b.gap.Start < b.gap.End }

// isWaiting reports that b needs only a stream and disk space.
func (b *backfill) isWaiting(now time.Duration) bool {
	return b.stream == nil && b.hasGap() && b.hasPlan && now >= b.retryTime
}

// getRemainingBytes assumes that later gaps have the planned gap's size per offset.
func (b *backfill) getRemainingBytes() int64 {
	if !b.hasGap() {
		return 0
	}
	return b.plan.bytes + int64(min(float64(b.plan.bytes)*float64(b.laterOffsets)/float64(b.gap.End-b.gap.Start), 1<<47))
}

func (r *receiver) getRemainingBytes() (total int64) {
	for _, b := range r.backfills {
		total += b.getRemainingBytes()
	}
	return total
}

func (r *receiver) hasDiskSpace(b *backfill) bool {
	return r.host.HasDiskSpace(b.group, b.gap.Start < b.plan.compactedEnd)
}

func (r *receiver) getInflightBytes() int64 {
	return r.window.usedBytes + r.unwrittenBytes + r.getAbandonedBytes()
}

func (r *receiver) addGroup(group ids.Group) {
	b := r.backfillsByGroup[group]
	if b == nil {
		b = &backfill{group: group, addedTime: r.loop.Now(), lastSource: ids.NoNode}
		r.backfills, r.backfillsByGroup[group] = append(r.backfills, b), b
	}
	for ; b != nil; b = b.nextPart {
		b.refreshTime = 0
	}
}

func (r *receiver) handleTick(now time.Duration) {
	r.remainingBytes = r.getRemainingBytes()
	r.meanUnwrittenBytes += (r.unwrittenBytes - r.meanUnwrittenBytes) / meterTickCount
	if now >= r.abandonedExpiry {
		r.abandoned = nil
	}
	r.sendExternalRequests()
	if len(r.backfills) == 0 || now == r.tickTime {
		r.tickTime, r.meter, r.retrialCount, r.splitRetryCount = now, load.RateMeter{}, 0, 0
		return
	}
	r.tickTime = now
	r.meter.UpdateMean(now, r.totals.ReceivedBytes, meterTickCount)
	for _, b := range slices.Clone(r.running) {
		b.meter.UpdateMean(now, b.receivedBytes, meterTickCount)
		r.checkTimeout(b, now)
	}
	for _, b := range slices.Clone(r.backfills) {
		if now >= b.refreshTime || (b.hasGap() && now >= b.getNextQueryTime()) {
			r.refreshBackfill(b)
		}
	}
	r.rankBackfills()
	r.startStreams()
	r.splitLargestGap()
}

func (b *backfill) getNextQueryTime() time.Duration {
	switch {
	case b.stream != nil:
		return b.queryTime + runningQueryInterval
	case b.hasPlan:
		return b.queryTime + queuedQueryInterval
	default:
		return b.queryTime + b.queryInterval
	}
}

// refreshBackfill brings b up to date with its replica, and removes it once nothing is left to do.
func (r *receiver) refreshBackfill(b *backfill) {
	now := r.loop.Now()
	b.refreshTime = now + refreshInterval
	replica := r.host.GetReplica(b.group)
	if replica == nil {
		r.setGaps(b, nil)
	} else {
		r.setGaps(b, b.skipUnofferedGaps(b.selectOwnGaps(replica.GetGaps())))
	}
	if !b.hasGap() {
		r.writeBlocks(b)
		if b.isIdle() {
			r.removePart(b)
		}
		return
	}
	b.sources = slices.Clone(replica.GetSources())
	if len(b.unwritten) == 0 {
		b.disk = replica.GetScheduler(iosched.BackfillWrite)
	}
	if b.stream != nil && !slices.ContainsFunc(b.sources, b.stream.isServedBy) {
		r.closeStream(b)
	}
	if now >= b.getNextQueryTime() {
		b.queryTime, b.missingOffers = now, len(b.sources)
		b.queryInterval = min(max(2*b.queryInterval, minQueryInterval), maxQueryInterval)
		for _, source := range b.sources {
			r.sendMessage(source.Node, message{kind: kindQuery, group: b.group, offsets: b.gap, replicaID: source.ReplicaID})
		}
	}
	r.updatePlan(b, replica)
}

// skipUnofferedGaps omits the ranges that no source holds, until only those remain.
func (b *backfill) skipUnofferedGaps(gaps []segment.Range) []segment.Range {
	if b.hasGap() && !b.hasPlan && len(b.offers) > 0 && b.queryInterval == maxQueryInterval {
		b.skippedEnd = b.gap.End
		for _, o := range b.offers {
			if o.estimate.End > max(o.start, b.gap.Start) {
				b.skippedEnd = min(b.skippedEnd, max(o.start, b.gap.Start))
			}
		}
	}
	if later := segment.SubtractRanges(gaps, []segment.Range{{End: b.skippedEnd}}); len(later) > 0 {
		return later
	}
	b.skippedEnd = 0
	return gaps
}

// setGaps selects the oldest range that has not been received. A stream continues while its position
// is the start of that range.
func (r *receiver) setGaps(b *backfill, gaps []segment.Range) {
	var oldest segment.Range
	b.laterOffsets = 0
	for _, gap := range gaps {
		if len(b.unwritten) > 0 {
			gap.Start = max(gap.Start, b.unwritten[len(b.unwritten)-1].End)
		}
		if oldest.Start < oldest.End {
			b.laterOffsets += gap.End - gap.Start
		} else if gap.Start < gap.End {
			oldest = gap
		}
	}
	isContinued := b.hasGap() && oldest.Start == b.gap.Start
	b.gap = oldest
	if b.stream != nil && (!isContinued || oldest.End < b.stream.end) {
		r.closeStream(b)
	}
	if !isContinued {
		b.lastSource, b.queryTime, b.queryInterval = ids.NoNode, 0, 0
	}
}

func (r *receiver) handleOffer(peer ids.Node, m *message) {
	b, replica := r.findPart(m.group, m.offsets.Start), r.host.GetReplica(m.group)
	if b == nil || replica == nil || !b.hasGap() {
		return
	}
	b.removeOffer(peer)
	b.offers = append(b.offers, offer{
		Source: Source{Node: peer, ReplicaID: m.replicaID}, start: m.offsets.Start, estimate: m.estimate, streamCount: m.streamCount,
		splitOffset: m.splitOffset,
	})
	if b.missingOffers--; b.missingOffers <= 0 {
		r.updatePlan(b, replica)
		r.startStreams()
	} else if !b.hasPlan {
		b.refreshTime = min(b.refreshTime, b.queryTime+offerWait)
	}
}

func (b *backfill) removeOffer(peer ids.Node) {
	b.offers = slices.DeleteFunc(b.offers, func(o offer) bool { return o.Node == peer })
}

// updatePlan recomputes the plan and the priority, and closes a stream whose source is no longer chosen.
func (r *receiver) updatePlan(b *backfill, replica Replica) {
	current := ids.NoNode
	if b.stream != nil {
		current = b.stream.source
	}
	if b.stream != nil && !slices.ContainsFunc(b.offers, func(o offer) bool { return o.Node == current && o.canServe(b.gap.Start) }) {
		return // the stream has passed the end of its offer; the next query renews it
	}
	chosen, hasPlan := choosePlan(b.gap, r.getCandidates(b), current)
	if b.hasPlan = hasPlan; hasPlan {
		b.plan = chosen
	} else {
		b.plan.decision = NoOfferDecision
	}
	if b.stream != nil && (!hasPlan || chosen.source != current) {
		r.closeStream(b)
	}
	b.priority = getPriority(replica.IsUrgent(), replica.GetRedundancy(), b.getRemainingBytes(), r.window.getBytes(), r.loop.Now()-b.addedTime)
	if isOnCriticalPath(b.getRemainingBytes(), r.remainingBytes) && r.remainingBytes > 0 {
		b.priority.agedBytes = -float64(b.getRemainingBytes()) // first in its tier, and the largest first
	}
}

func (r *receiver) getCandidates(b *backfill) []candidate {
	candidates := make([]candidate, 0, len(b.offers))
	for _, o := range b.offers {
		index := slices.IndexFunc(b.sources, func(source Source) bool { return source.isSenderOf(o) })
		if index < 0 {
			continue
		}
		o.Source = b.sources[index]
		// An offer is older than this node's own latest choices.
		var ownStreamCount int64
		for _, other := range r.running {
			if other != b && other.stream.source == o.Node {
				ownStreamCount++
			}
		}
		o.streamCount = max(o.streamCount, ownStreamCount)
		candidates = append(candidates, candidate{offer: o, bytesPerSecond: r.getSourceSpeed(o.Node)})
	}
	isBusy := func(c candidate) bool { return r.isServingOtherPart(b, c.Node) }
	if b.stream == nil && slices.ContainsFunc(candidates, func(c candidate) bool { return !isBusy(c) && c.canServe(b.gap.Start) }) {
		return slices.DeleteFunc(candidates, isBusy)
	}
	return candidates
}

// startStreams opens streams for the most important planned gaps, and then fills the window.
func (r *receiver) startStreams() {
	for b := r.selectWaitingBackfill(); b != nil; b = r.selectWaitingBackfill() {
		r.refreshBackfill(b)
		if b.hasGap() && b.hasPlan && r.hasDiskSpace(b) {
			r.openStream(b)
			r.ranking.startCount++
		}
	}
	r.sendRequests()
}

// selectWaitingBackfill returns the gap that may start now, or nil. Each disk has its own streams.
func (r *receiver) selectWaitingBackfill() (selected *backfill) {
	now, running := r.loop.Now(), map[*iosched.Scheduler][]priority{}
	for _, b := range r.running {
		running[b.disk] = append(running[b.disk], b.priority)
	}
	var refused *backfill // its disk has no stream for its tier, and so none for a less important one
	for _, b := range r.listStartCandidates() {
		switch {
		case !b.isWaiting(now):
		case selected != nil && !b.priority.isBefore(selected.priority):
		case refused != nil && b.disk == refused.disk && b.priority.tier >= refused.priority.tier:
		case !canStartStream(b.priority, running[b.disk]):
			refused = b
		case r.hasDiskSpace(b):
			selected = b
		}
	}
	return selected
}

func (r *receiver) handlePeerDown(peer ids.Node) {
	for _, b := range r.backfills {
		if b.stream != nil && b.stream.source == peer {
			r.closeStream(b)
		}
		b.removeOffer(peer)
		b.refreshTime = 0
	}
}
