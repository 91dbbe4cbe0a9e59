package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testLatencyTarget = 60 * time.Millisecond // a stage misses from 40 ms on

// newLinkMeter returns a link that has had one round trip per 25 ms for 10 s, of which one per second took longer by stall.
func newLinkMeter(base, stall time.Duration) *LinkMeter {
	var meter LinkMeter
	for now := time.Hour; now < time.Hour+10*time.Second; now += 25 * time.Millisecond {
		roundTrip := base
		if now%time.Second == 500*time.Millisecond {
			roundTrip += stall
		}
		meter.ObserveRoundTrip(now, roundTrip, testLatencyTarget)
	}
	return &meter
}

func TestMissMeterCountsOverlappingWaitsOnceAndForgets(t *testing.T) {
	t.Parallel()
	var meter MissMeter
	for second := range 3 {
		for _, wait := range []time.Duration{240 * time.Millisecond, 140 * time.Millisecond, 30 * time.Millisecond} {
			meter.ObserveWait(time.Hour+time.Duration(second)*time.Second, wait, testLatencyTarget)
		}
	}
	require.Zero(t, meter.GetShare(time.Hour+2*time.Second).Recurring)
	require.Equal(t, MissShare{Total: 0.06, Recurring: 0.025, Ongoing: 0.1, Recent: 0.025}, meter.GetShare(time.Hour+3*time.Second))
	require.Equal(t, MissShare{Total: 0.02}, meter.GetShare(time.Hour+20*time.Second))
	meter.ObserveWait(time.Hour+62*time.Second, 140*time.Millisecond, testLatencyTarget)
	require.Equal(t, MissShare{Total: 0.01, Ongoing: 1.0 / 60}, meter.GetShare(time.Hour+63*time.Second))
}

func TestLinkMissesAreAttributedToTheNodeThatTheyHaveInCommon(t *testing.T) {
	t.Parallel()
	const now = time.Hour + 10*time.Second
	good, distant, lossy := newLinkMeter(time.Millisecond, 0), newLinkMeter(time.Second/5, 0), newLinkMeter(time.Millisecond, time.Second/5)
	for name, test := range map[string]struct {
		links                           [2]*LinkMeter
		reportedShare                   float64
		linksCarryOverload, expectUnfit bool
	}{
		"all links lossy":     {links: [2]*LinkMeter{lossy, lossy}, expectUnfit: true},
		"one link lossy":      {links: [2]*LinkMeter{lossy, good}},
		"the other link idle": {links: [2]*LinkMeter{lossy, {}}},
		"distant peers":       {links: [2]*LinkMeter{distant, distant}},
		"peers almost as bad": {links: [2]*LinkMeter{lossy, lossy}, reportedShare: 0.05},
		"own load":            {links: [2]*LinkMeter{lossy, lossy}, linksCarryOverload: true},
	} {
		var peers []PeerOutcome
		for _, link := range test.links {
			peers = append(peers, PeerOutcome{Link: link, Health: Health{MissShare: test.reportedShare, OngoingMissShare: test.reportedShare}, HasReport: true})
		}
		require.Equal(t, test.expectUnfit, judgeOutcome(now, &MissMeter{}, 0, 0, peers, test.linksCarryOverload).isUnfit, name)
	}
}

func TestPeerWithoutReportsIsJudgedByItsLink(t *testing.T) {
	t.Parallel()
	const now = time.Hour + 10*time.Second
	// Each link shows this node's own stalls. The second also shows those of its peer.
	ownStalls := newLinkMeter(time.Millisecond, 140*time.Millisecond)
	peers := []PeerOutcome{{Link: ownStalls}, {Link: newLinkMeter(time.Millisecond, 340*time.Millisecond)}}
	require.True(t, judgeOutcome(now, &ownStalls.MissMeter, 0, 0, peers, false).isUnfit)
	require.Zero(t, peers[0].MissShare)
	require.InDelta(t, 0.2, peers[1].MissShare, 0.001)
}
