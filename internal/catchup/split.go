package catchup

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/storage/segment"
)

// A gap that is large beside the others would run at the speed of one source. Its backfill is therefore split into parts
// with consecutive offset ranges, each with its own source, stream and segment files. A source that has finished its
// part takes half of another.

const (
	// minSplitBytes keeps a part larger than what its source reads ahead, and than the cost of one more file.
	minSplitBytes = 4 << 20
	// minSplitSeconds is the least remaining time of a gap that is split, at the rate of at least refreshInterval.
	minSplitSeconds = 0.6
	// A stream with this many unanswered requests is limited by its source, and not by the receiver's window.
	sourceLimitedRequestCount = maxPipelineDepth / 2
	// Only sources that deliver, and at similar speeds, share a gap. Otherwise the planner moves all of it to the faster one.
	maxSplitSpeedRatio = 1 / (1 - minSwitchGain)
	maxSplitWait       = 50 * time.Millisecond
	// An idle source that was slower gets another part after splitRetryDelay, doubling up to maxRetrialCount times. Its speed was
	// that of one stream among many, and often that of small gaps.
	splitRetryDelay = time.Second
)

// findPart returns the part of the group's backfill that covers offset, or nil if the group has none.
func (r *receiver) findPart(group ids.Group, offset int64) *backfill {
	b := r.backfillsByGroup[group]
	for b != nil && b.nextPart != nil && offset >= b.nextPart.minOffset {
		b = b.nextPart
	}
	return b
}

// selectOwnGaps returns what belongs to this part of gaps.
func (b *backfill) selectOwnGaps(gaps []segment.Range) []segment.Range {
	others := []segment.Range{{End: b.minOffset}}
	if b.nextPart != nil {
		others = append(others, segment.Range{Start: b.nextPart.minOffset, End: math.MaxInt64})
	}
	return segment.SubtractRanges(gaps, others)
}

// removePart gives the range of b to a neighbour, which will look for gaps in it.
func (r *receiver) removePart(b *backfill) {
	index := slices.Index(r.backfills, b)
	if index < 0 {
		return
	}
	r.backfills = slices.Delete(r.backfills, index, index+1)
	switch previous := r.backfillsByGroup[b.group]; {
	case previous != b:
		for previous.nextPart != b {
			previous = previous.nextPart
		}
		previous.nextPart = b.nextPart
	case b.nextPart != nil:
		r.backfillsByGroup[b.group], b.nextPart.minOffset = b.nextPart, 0
	default:
		delete(r.backfillsByGroup, b.group)
	}
}

// isServingOtherPart reports that source has a stream for another part of the same group.
func (r *receiver) isServingOtherPart(b *backfill, source ids.Node) bool {
	for part := r.backfillsByGroup[b.group]; part != nil; part = part.nextPart {
		if part != b && part.stream != nil && part.stream.source == source {
			return true
		}
	}
	return false
}

// splitLargestGap runs in each tick, after all gaps that may start have.
func (r *receiver) splitLargestGap() {
	if len(r.running) >= maxStreamCount || r.areDisksBacklogged() {
		return
	}
	var largest *backfill
	var splitOffset int64
	var idleSource ids.Node
	for _, b := range r.running {
		if b.plan.bytes >= 2*minSplitBytes && (largest == nil || b.plan.bytes > largest.plan.bytes) {
			if offset, source := r.findSplitOffset(b); offset > 0 {
				largest, splitOffset, idleSource = b, offset, source
			}
		}
	}
	if largest == nil {
		return
	}
	added := &backfill{
		group: largest.group, addedTime: largest.addedTime, lastSource: ids.NoNode, offers: slices.Clone(largest.offers),
		minOffset: splitOffset, nextPart: largest.nextPart,
	}
	if speed := r.sourceSpeeds[idleSource]; r.isSplitRetryDue(speed) {
		speed.bytes, speed.seconds, r.splitRetryCount = 0, 0, r.splitRetryCount+1
	}
	r.backfills, largest.nextPart = append(r.backfills, added), added
	r.refreshBackfill(largest)
	r.startStreams() // the earlier part keeps its source, which has read ahead
	r.refreshBackfill(added)
	r.startStreams()
}

// findSplitOffset returns from where an idle source can take over the gap of b, or 0.
func (r *receiver) findSplitOffset(b *backfill) (offset int64, idleSource ids.Node) {
	now, stream := r.loop.Now(), b.stream
	if !stream.isLimitedBySource(now) || now-stream.openTime < refreshInterval || now-stream.waitStart > maxSplitWait ||
		float64(b.plan.bytes) < minSplitSeconds*b.meter.PerSecond {
		return 0, ids.NoNode
	}
	margin := (b.gap.End - b.gap.Start) / 5
	for _, c := range r.getCandidates(b) {
		isIdle := !slices.ContainsFunc(r.running, func(other *backfill) bool { return other.stream.source == c.Node })
		if isIdle && c.splitOffset > b.gap.Start+margin && c.splitOffset < b.gap.End-margin && c.canServe(c.splitOffset) &&
			r.canShareGap(c, stream.source) {
			return c.splitOffset, c.Node
		}
	}
	return 0, ids.NoNode
}

// isLimitedBySource also tests the age of the requests, because several streams from one slow source leave each only a few.
func (s *inboundStream) isLimitedBySource(now time.Duration) bool {
	return len(s.requests) >= sourceLimitedRequestCount || len(s.requests) > 1 && now-s.requests[0].time >= minRequestWait
}

func (r *receiver) canShareGap(idle candidate, current ids.Node) bool {
	speedRatio := idle.bytesPerSecond / r.getSourceSpeed(current)
	if speedRatio < 1 && r.isSplitRetryDue(r.sourceSpeeds[idle.Node]) {
		return true
	}
	return max(speedRatio, 1/speedRatio) <= maxSplitSpeedRatio
}

func (r *receiver) isSplitRetryDue(speed *sourceSpeed) bool {
	return speed != nil && speed.timeoutCount == 0 && r.loop.Now()-speed.sampleTime > splitRetryDelay<<min(r.splitRetryCount, maxRetrialCount)
}
