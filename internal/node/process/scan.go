package process

const (
	// A node with more than replicasPerScanTick replicas runs a Scan every second tick, and so on up to MaxScanTickCount.
	replicasPerScanTick = 128
	// MaxScanTickCount is the longest period of a Scan.
	MaxScanTickCount = 4
)

// Scan schedules periodic work that visits every active replica, but that no commit or election waits for.
type Scan struct {
	// Phase keeps the scans of a node in different ticks.
	Phase     uint64
	tickCount uint64 // at the previous run
}

// RunScan calls run if isUrgent or if the scan is due on a node with replicaCount replicas. Within run, IsDue covers the
// time since the previous call of run.
func (c *Context) RunScan(s *Scan, replicaCount int, isUrgent bool, run func()) {
	period := uint64(min(1+(replicaCount-1)/replicasPerScanTick, MaxScanTickCount))
	// A posted scan can run while a visit is suspended, and so be ahead of it.
	tickCount := max(c.GetDueTickCount(), s.tickCount)
	if !isUrgent && (tickCount+s.Phase)%period >= tickCount-s.tickCount {
		return
	}
	visitedCount := c.visitedCount
	c.visitedCount, s.tickCount = min(s.tickCount, c.GetDueTickCount()), tickCount
	run()
	c.visitedCount = visitedCount
}
