package leadership

import (
	"math"
	"slices"
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/transport"
	"pacelog/internal/wire"
)

// The prober's messages. The values are part of the peer protocol.
const (
	messageProbe         byte = iota + 1 // lane, send time, padding
	messageProbeReply                    // lane, send time
	messageResultRequest                 // the node that the receiver should probe
	messageResult                        // that node, round trip
)

const (
	// probeBytes exceeds every MTU, and makes a round trip a lower bound of the bandwidth.
	probeBytes = 64 << 10
	// A link gets at most a probe per probeInterval and per probeSpacing round trips, so that probes never fill it.
	// An unanswered probe is repeated after probeTimeout, which doubles up to maxProbeInterval.
	probeInterval    = PlanInterval * 4 / 5
	probeSpacing     = 4
	probeTimeout     = time.Second
	maxProbeInterval = time.Minute
	// Samples that nobody has used for probeMemory are forgotten.
	probeMemory = 3 * time.Second
	// resultLifetime is how long a peer's result is evidence.
	resultLifetime = 3 * PlanInterval
)

// ProbeHost is the node around a LinkProber.
type ProbeHost interface {
	// SendProbeMessage delivers message to the peer's LinkProber.HandleMessage, or drops it.
	SendProbeMessage(to ids.Node, lane transport.Lane, message []byte)
	GetHealth(ids.Node) Health
	IsAlive(ids.Node) bool
}

// SlowGroup is a group that this node leads and whose commits are slow or stalled.
type SlowGroup struct {
	Delay       time.Duration
	QueuedBytes float64    // of all groups, which share the link
	Peers       []ids.Node // the other voters that are alive
	Unreachable []ids.Node // the remaining voters, which a successor may reach
	HasQuorum   func(condition func(ids.Node) bool) bool
}

// getMaxRoundTrip returns the round trip of a link that would deliver the whole queue in 1/delayRatio of the delay.
// An idle link as fast as a flooded one does not reach it.
func (g *SlowGroup) getMaxRoundTrip() time.Duration {
	return time.Duration(float64(g.Delay) * probeBytes / max(g.QueuedBytes, probeBytes) / delayRatio)
}

// linkSamples holds the latest round trips on one lane to one peer.
type linkSamples struct {
	roundTrips        [3]time.Duration
	replyCount        int
	latestRoundTrip   time.Duration
	useTime, sendTime time.Duration
	waitStart         time.Duration // of the oldest probe since the last reply, or 0
}

// getRoundTrip returns the largest of the median, the latest sample and the age of an unanswered probe.
func (s *linkSamples) getRoundTrip(now time.Duration) time.Duration {
	sorted := s.roundTrips
	slices.Sort(sorted[:])
	roundTrip := max(sorted[1], s.latestRoundTrip)
	if s.waitStart != 0 {
		return max(roundTrip, now-s.waitStart)
	}
	return roundTrip
}

func (s *linkSamples) isProbeDue(now time.Duration) bool {
	interval := max(probeInterval, probeSpacing*s.latestRoundTrip)
	if s.waitStart != 0 {
		interval = max(interval, probeTimeout, s.sendTime-s.waitStart)
	}
	return s.sendTime == 0 || now-s.sendTime >= min(interval, maxProbeInterval)
}

func (s *linkSamples) isComplete() bool { return s.replyCount >= len(s.roundTrips) }

type laneKey struct {
	peer ids.Node
	lane transport.Lane
}

type linkKey struct{ from, to ids.Node }

type linkResult struct{ roundTrip, expiry, requestTime time.Duration }

// LinkProber collects the evidence that a leader's own links delay its commits, and that another majority's would not.
// Heartbeats cannot show either: they are small, and a peer that leads nothing sends little else. It sends nothing
// while commits are prompt.
type LinkProber struct {
	self    ids.Node
	host    ProbeHost
	samples map[laneKey]*linkSamples
	results map[linkKey]linkResult

	// degraded is a group that this node gave up, until its own links pass the test that the successor's passed.
	degraded                        *SlowGroup
	degradedTime, degradedCheckTime time.Duration
}

// NewLinkProber returns the prober of the node self.
func NewLinkProber(self ids.Node, host ProbeHost) *LinkProber {
	return &LinkProber{self: self, host: host, samples: map[laneKey]*linkSamples{}, results: map[linkKey]linkResult{}}
}

// FindFasterLeaders returns the peers that reach a majority without this node much sooner than group commits. It is
// called once per PlanInterval, and starts the probes for the next call.
func (p *LinkProber) FindFasterLeaders(now time.Duration, group SlowGroup) []ids.Node {
	fit := slices.DeleteFunc(slices.Clone(group.Peers), func(peer ids.Node) bool {
		health := p.host.GetHealth(peer)
		return health.IsFailed || delayRatio*health.Delay >= group.Delay
	})
	members := slices.Concat(fit, group.Unreachable)
	if !group.HasQuorum(func(node ids.Node) bool { return slices.Contains(members, node) }) {
		return nil
	}
	var faster []ids.Node
	for _, candidate := range fit {
		reached := []ids.Node{candidate}
		for _, peer := range members {
			if peer != candidate && p.checkPeerLink(now, linkKey{candidate, peer}, group.getMaxRoundTrip()) {
				reached = append(reached, peer)
			}
		}
		if group.HasQuorum(func(node ids.Node) bool { return slices.Contains(reached, node) }) {
			faster = append(faster, candidate)
		}
	}
	// If this node reaches a majority promptly, the followers cause the delay, and would delay a successor too.
	if len(faster) > 0 && group.HasQuorum(func(node ids.Node) bool {
		return node == p.self || slices.Contains(fit, node) &&
			delayRatio*p.probeLink(now, laneKey{node, transport.Live}).getRoundTrip(now) < group.Delay
	}) {
		return nil
	}
	return faster
}

// CanPeerReach reports whether peer has a working link to target. Like FindFasterLeaders, it starts the probes for
// the next call.
func (p *LinkProber) CanPeerReach(now time.Duration, peer, target ids.Node) bool {
	return p.checkPeerLink(now, linkKey{peer, target}, probeTimeout)
}

// MarkDegraded records that this node gives up group because of its links.
func (p *LinkProber) MarkDegraded(now time.Duration, group SlowGroup) {
	if p.degraded == nil {
		p.degradedTime = now // a further group must not postpone AreLinksBroken
	}
	if p.degraded == nil || group.getMaxRoundTrip() < p.degraded.getMaxRoundTrip() {
		p.degraded, p.degradedCheckTime = &group, now
	}
}

// IsDegraded holds from MarkDegraded until CheckDegraded finds the links fast again.
func (p *LinkProber) IsDegraded() bool { return p.degraded != nil }

// AreLinksBroken reports that no probe since MarkDegraded has been answered for StallTimeout. Every group then counts
// as stalled, so that the next append to an idle one need not prove the fault again.
func (p *LinkProber) AreLinksBroken(now time.Duration) bool {
	hasReplied := func(peer ids.Node) bool {
		samples := p.samples[laneKey{peer, transport.Bulk}]
		return samples != nil && samples.replyCount > 0
	}
	return p.degraded != nil && now-p.degradedTime >= StallTimeout && !slices.ContainsFunc(p.degraded.Peers, hasReplied)
}

// CheckDegraded reports whether the links are still as slow as at MarkDegraded. A node that leads nothing would
// otherwise look healthy, and be given groups again. The Bulk lane keeps lost probes from blocking acknowledgements.
func (p *LinkProber) CheckDegraded(now time.Duration) bool {
	group := p.degraded
	if group == nil || now-p.degradedCheckTime < probeTimeout {
		return group != nil
	}
	p.degradedCheckTime = now
	// A distant node may never be as fast as its successor, and the group's peers may have left for good.
	maxRoundTrip, isRelaxed := group.getMaxRoundTrip(), now-p.degradedTime > maxElectionBackoff
	if isRelaxed {
		maxRoundTrip = group.Delay / delayRatio
	}
	if group.HasQuorum(func(node ids.Node) bool {
		if !p.host.IsAlive(node) {
			return node == p.self || isRelaxed
		}
		samples := p.probeLink(now, laneKey{node, transport.Bulk})
		return samples.isComplete() && samples.getRoundTrip(now) <= maxRoundTrip
	}) {
		p.degraded = nil
	}
	return true
}

// probeLink sends a probe if one is due.
func (p *LinkProber) probeLink(now time.Duration, key laneKey) *linkSamples {
	samples := p.samples[key]
	if samples == nil || now-samples.useTime > probeMemory {
		samples = &linkSamples{}
		p.samples[key] = samples
	}
	if samples.useTime = now; !samples.isProbeDue(now) {
		return samples
	}
	if samples.sendTime = now; samples.waitStart == 0 {
		samples.waitStart = now
	}
	p.host.SendProbeMessage(key.peer, key.lane, encodeProbe(key.lane, now, probeBytes))
	return samples
}

func encodeProbe(replyLane transport.Lane, sendTime time.Duration, paddingBytes int) []byte {
	w := wire.Writer{Buffer: []byte{messageProbe, byte(replyLane)}}
	w.PutInt(int64(sendTime))
	w.PutBytes(make([]byte, paddingBytes))
	return w.Buffer
}

// EncodeReplyRequest returns a probe that the peer answers on lane. Its send time keeps the reply out of the samples.
func EncodeReplyRequest(lane transport.Lane) []byte { return encodeProbe(lane, math.MaxInt64, 0) }

// checkPeerLink reports whether the latest result of link is within maxRoundTrip, and asks for the next.
func (p *LinkProber) checkPeerLink(now time.Duration, link linkKey, maxRoundTrip time.Duration) bool {
	result := p.results[link]
	if now-result.requestTime >= probeInterval {
		result.requestTime = now
		p.results[link] = result
		w := wire.Writer{Buffer: []byte{messageResultRequest}}
		w.PutInt(int64(link.to))
		p.host.SendProbeMessage(link.from, transport.Control, w.Buffer)
	}
	return now < result.expiry && result.roundTrip <= maxRoundTrip
}

// HandleMessage reads one message of a peer's prober from r.
func (p *LinkProber) HandleMessage(now time.Duration, from ids.Node, r *wire.Reader) {
	switch kind := r.GetByte(); kind {
	case messageProbe, messageProbeReply:
		key, sendTime := laneKey{from, transport.Lane(r.GetByte())}, time.Duration(r.GetInt())
		switch samples := p.samples[key]; {
		case r.Err != nil || key.lane >= transport.LaneCount:
			r.Fail()
		case kind == messageProbe:
			r.GetBytes()
			w := wire.Writer{Buffer: []byte{messageProbeReply, byte(key.lane)}}
			w.PutInt(int64(sendTime))
			p.host.SendProbeMessage(from, key.lane, w.Buffer)
		case samples != nil && sendTime <= samples.sendTime:
			samples.latestRoundTrip = now - sendTime
			samples.roundTrips[samples.replyCount%len(samples.roundTrips)] = samples.latestRoundTrip
			samples.replyCount++
			samples.waitStart = 0
		}
	case messageResultRequest:
		if target := ids.Node(r.GetInt()); r.Err == nil && p.host.IsAlive(target) {
			p.sendResult(now, from, target)
		}
	case messageResult:
		link, roundTrip := linkKey{from, ids.Node(r.GetInt())}, time.Duration(r.GetInt())
		if result, isRequested := p.results[link]; isRequested && r.Err == nil {
			result.roundTrip, result.expiry = roundTrip, now+resultLifetime
			p.results[link] = result
		}
	default:
		r.Fail()
	}
}

func (p *LinkProber) sendResult(now time.Duration, to, target ids.Node) {
	if samples := p.probeLink(now, laneKey{target, transport.Live}); samples.isComplete() {
		w := wire.Writer{Buffer: []byte{messageResult}}
		w.PutInt(int64(target))
		w.PutInt(int64(samples.getRoundTrip(now)))
		p.host.SendProbeMessage(to, transport.Control, w.Buffer)
	}
}
