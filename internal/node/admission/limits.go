package admission

import (
	"slices"
	"time"

	"pacelog/internal/leadership"
	"pacelog/internal/node/health"
)

// MaxPressureSpread is the difference between the backlogs of equally fast nodes.
const MaxPressureSpread = 0.2

func (c *Controller) UpdateLimits(latencyTarget time.Duration) {
	c.rates.UpdateLimits(c.Now(), latencyTarget, c.GetBacklog())
}

// GetBacklog takes this node's pressure, or the highest of its peers' up to MaxPressureSpread above the median.
// One slow follower so holds back nothing, while nodes that are equally loaded act on the same figure.
func (c *Controller) GetBacklog() leadership.Backlog {
	backlog := leadership.Backlog{UncommittedBytes: c.uncommittedBytes, OwnPressure: c.Health.GetHealth().Pressure}
	if c.Disk.IsFull() {
		backlog.OwnPressure = 0 // whatever is admitted commits without this disk
	} else if c.Health.PrefersLedGroups() {
		// Up to FollowerPressure comes from other leaders' entries, which must not throttle the led groups.
		backlog.OwnPressure = max(0, backlog.OwnPressure-health.FollowerPressure)
	}
	pressures, sheddingCount := []float64{backlog.OwnPressure}, 0.0
	for _, p := range c.Peers.ListPeers() {
		if p.SharesGroup && p.Link.IsAlive && !p.Health.IsFailed {
			pressures = append(pressures, p.Health.Pressure)
			if p.Health.IsServing() && !p.Health.IsOverloaded {
				backlog.HasOtherLeader, backlog.OtherLeaderPressure = true, max(backlog.OtherLeaderPressure,
					p.Health.Pressure)
			}
			if p.Health.IsShedding {
				sheddingCount++
				backlog.SheddingPeerRate += (float64(p.Health.BytesPerSecond) - backlog.SheddingPeerRate) /
					sheddingCount
			}
		}
	}
	slices.Sort(pressures)
	backlog.Pressure = max(backlog.OwnPressure,
		min(pressures[len(pressures)-1], pressures[len(pressures)/2]+MaxPressureSpread))
	return backlog
}

func (c *Controller) IsShedding() bool { return c.rates.IsShedding(c.Now()) }

// GetShare returns the bytes per second to which each busy group is limited.
func (c *Controller) GetShare() int64 { return c.rates.GetShare() }
