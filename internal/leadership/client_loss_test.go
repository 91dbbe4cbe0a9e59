package leadership

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clientPopulation is the producers of one node. The first badHostCount hosts lose half of their responses.
type clientPopulation struct {
	hostCount, badHostCount, responsesPerSecond int
	lossRate                                    float64
}

func (p clientPopulation) drawSegments(random *rand.Rand) *ClientSegments {
	var segments ClientSegments
	for range p.responsesPerSecond {
		hostIndex, retransmittedCount := random.IntN(p.hostCount), int64(0)
		if random.Float64() < p.lossRate || hostIndex < p.badHostCount && random.IntN(2) == 0 {
			retransmittedCount = 1
		}
		segments.AddSegments(netip.AddrFrom4([4]byte{10, 0, byte(hostIndex >> 8), byte(hostIndex)}), 1, retransmittedCount)
	}
	return &segments
}

func findUnfitTime(populations [3]clientPopulation) time.Duration {
	return findUnfitTimeWithin(time.Minute, 1, populations)
}

// findUnfitTimeWithin returns when the first of three nodes becomes unfit, or 0 if none does within timeout. There is no
// loss before time 0.
func findUnfitTimeWithin(timeout time.Duration, seed uint64, populations [3]clientPopulation) time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	var monitors [3]Monitor
	for elapsed := -clientWindowLength * MissInterval; elapsed < timeout; elapsed += MissInterval {
		var reports []PeerOutcome
		for index := range monitors {
			reports = append(reports, PeerOutcome{Link: &LinkMeter{}, HasReport: true, Health: Health{ClientMissBound: monitors[index].clientLosses.missBound}})
		}
		for index, population := range populations {
			if elapsed <= 0 {
				population.lossRate, population.badHostCount = 0, 0
			}
			monitors[index].ObserveClientSegments(time.Hour+elapsed, population.drawSegments(random))
			if _, isUnfit := monitors[index].JudgeOutcome(time.Hour+elapsed, []PeerOutcome{reports[(index+1)%3], reports[(index+2)%3]}); isUnfit {
				return elapsed
			}
		}
	}
	return 0
}

func TestClientLossOfOneNodeMakesItUnfit(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{3, 2000} {
		for lossRate, timeout := range map[float64]time.Duration{0.01: 20 * time.Second, 0.05: 6 * time.Second} {
			clean := clientPopulation{hostCount: hostCount, responsesPerSecond: 1000}
			lossy := clean
			lossy.lossRate = lossRate
			unfitTime := findUnfitTime([3]clientPopulation{lossy, clean, clean})
			require.Positive(t, unfitTime, "%+v", lossy)
			require.LessOrEqual(t, unfitTime, timeout, "%+v", lossy)
		}
	}
}

func TestLossOfTheClientsMakesNoNodeUnfit(t *testing.T) {
	t.Parallel()
	clean := clientPopulation{hostCount: 200, responsesPerSecond: 1000}
	mobile := clientPopulation{hostCount: 200, responsesPerSecond: 1000, lossRate: 0.02}
	severe := clientPopulation{hostCount: 200, responsesPerSecond: 1000, lossRate: 0.3}
	for name, populations := range map[string][3]clientPopulation{
		"20 bad hosts of 200":      {{hostCount: 200, badHostCount: 20, responsesPerSecond: 1000}, clean, clean},
		"2 bad hosts of 3":         {{hostCount: 3, badHostCount: 2, responsesPerSecond: 1000}, clean, clean},
		"only 2 hosts":             {{hostCount: 2, badHostCount: 2, responsesPerSecond: 1000}, clean, clean},
		"all nodes alike":          {mobile, mobile, mobile},
		"sudden on all nodes":      {severe, severe, severe},
		"peers without producers":  {mobile},
		"peers with few responses": {mobile, {hostCount: 200, responsesPerSecond: 5, lossRate: 0.02}},
	} {
		require.Zero(t, findUnfitTime(populations), name)
	}
}

func TestClientLossWithLittleTrafficIsAttributedOnlyIfMostHostsShareIt(t *testing.T) {
	t.Parallel()
	clean := clientPopulation{hostCount: 100, responsesPerSecond: 20}
	lossy, badHosts := clean, clean
	lossy.lossRate, badHosts.badHostCount = 0.05, 10
	for seed := range uint64(10) {
		require.Positive(t, findUnfitTimeWithin(2*time.Minute, seed, [3]clientPopulation{lossy, clean, clean}), "seed %d", seed)
		require.Zero(t, findUnfitTimeWithin(10*time.Minute, seed, [3]clientPopulation{badHosts, clean, clean}), "seed %d", seed)
		require.Zero(t, findUnfitTimeWithin(10*time.Minute, seed, [3]clientPopulation{lossy, lossy, lossy}), "seed %d", seed)
	}
}

func TestFewBusyLossyHostsBesideRarelySendingOnesMakeNoNodeUnfit(t *testing.T) {
	t.Parallel()
	var monitor Monitor
	peers := []PeerOutcome{{Link: &LinkMeter{}, HasReport: true, Health: Health{ClientMissBound: 0.001}}}
	for second := range 120 {
		var segments ClientSegments
		for host := range byte(27) {
			if address := netip.AddrFrom4([4]byte{10, 0, 0, host}); host < 3 {
				segments.AddSegments(address, 100, int64(20*min(second/31, 1)))
			} else if second%15 == 0 {
				segments.AddSegments(address, 1, 0)
			}
		}
		now := time.Hour + time.Duration(second)*time.Second
		monitor.ObserveClientSegments(now, &segments)
		_, isUnfit := monitor.JudgeOutcome(now, peers)
		require.False(t, isUnfit, "second %d", second)
	}
}
