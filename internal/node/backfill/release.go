package backfill

import (
	"math"
	"time"

	"pacelog/internal/node/group"
)

const (
	// maxReleasingCount bounds the replicas that have left the bypass and still sync its batches. The others go on meanwhile,
	// so that the WAL leaves the disk to those syncs.
	maxReleasingCount = 128
	// Once maxQuietBypassCount replicas bypass the WAL, only those with minBypassRate, in bytes per second, join them. The sync
	// that ends a bypass costs a quiet replica more than it has saved, and thousands of those would delay the end by minutes.
	maxQuietBypassCount = 1024
	minBypassRate       = 8 << 10
	// minBypassTime lets the backfill reach its rate, because a complete replica cannot return to the bypass.
	minBypassTime = 2 * time.Second
	// Filled replicas leave from releaseLeadTime before the end of a backfill that does not wait for its disk. Their syncs
	// then overlap the transfer, and the WAL gets at most that much more of the live records.
	releaseLeadTime = 2 * time.Second
	// The WAL gets what these multiples of the backfill and of the live records leave of usableDiskShare.
	liveRateFactor       = 2.5
	usableDiskShare      = 0.75
	backfillGrowthFactor = 1.5
)

// releasePlan selects the replicas that leave the bypass in one tick. The bypass only saves disk time, and costs their
// groups a member of the quorum, so it does not last on a disk that has time to spare.
type releasePlan struct {
	// spareRate is the bytes per second that the WAL may take besides the present ones.
	spareRate float64
	// hasRoomForAll means that the WAL may take all live records, and so those of replicas with gaps.
	hasRoomForAll  bool
	releasingCount int
	bypassingCount int
}

func (c *Coordinator) planRelease(groups []*group.Group, movingBytes int64) (plan releasePlan) {
	var totalRate, promptRate float64
	for _, g := range groups {
		if totalRate += g.ByteRate.PerSecond; !g.IsBypassingWAL() {
			promptRate += g.ByteRate.PerSecond
			if g.HasSkippedBatches() {
				plan.releasingCount++
			}
		} else {
			plan.bypassingCount++
		}
	}
	walRate := -1.0
	// Without WAL writes no stall reveals a throttle, so the measured bandwidth may be that of the device behind it.
	isDiskPrompt := c.isBypassAllowed && c.CatchUp.GetWriteDelay() < c.Load.Budget.Target
	if isDiskPrompt && c.Now()-c.bypassStartTime >= minBypassTime {
		walRate = usableDiskShare*c.Load.Device.BytesPerSecond - backfillGrowthFactor*c.CatchUp.GetReceiveRate() - liveRateFactor*totalRate
	}
	// Each change costs every replica a sync, so the thresholds differ.
	c.hasRoomForAll = walRate > 2*totalRate || c.hasRoomForAll && walRate > totalRate
	plan.spareRate, plan.hasRoomForAll = walRate-promptRate, c.hasRoomForAll
	if isDiskPrompt && float64(movingBytes) < releaseLeadTime.Seconds()*c.CatchUp.GetReceiveRate() {
		plan.spareRate = math.Inf(1)
	}
	return plan
}

// shouldBypass decides for a replica that is able to bypass the WAL.
func (p *releasePlan) shouldBypass(g *group.Group, isAllowed bool) bool {
	isNeeded := isAllowed && !p.hasRoomForAll
	if !g.IsBypassingWAL() {
		if !isNeeded || p.bypassingCount >= maxQuietBypassCount && g.ByteRate.PerSecond < minBypassRate {
			return false
		}
		p.bypassingCount++
		return true
	}
	if isNeeded && (len(g.GetGaps()) > 0 || g.ByteRate.PerSecond > p.spareRate) || p.releasingCount >= maxReleasingCount {
		return true
	}
	p.spareRate -= g.ByteRate.PerSecond
	if g.GetRecentBytes() > 0 {
		p.releasingCount++
	}
	return false
}
