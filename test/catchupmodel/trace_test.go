package catchupmodel

import (
	"flag"
	"fmt"
	"time"

	"pacelog/internal/node"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

var isTracing = flag.Bool("trace", false, "print each node's utilization, and its disk work in MB/s and syncs/s")

const tracePeriod = time.Second

// issuedWork is what a machine has given its disk.
type issuedWork struct{ byteCount, requestCount, syncCount float64 }

func (w *issuedWork) addOperation(usage vfs.Usage) {
	byteCount := float64(usage.ReadBytes + usage.WrittenBytes)
	w.byteCount, w.requestCount, w.syncCount = w.byteCount+byteCount, w.requestCount+min(byteCount, 1), w.syncCount+float64(usage.SyncCount)
}

// traceNodes prints the latency and a line for each running node in each tracePeriod from now on.
func (c *cluster) traceNodes() {
	previous := make([]iosched.Status, len(c.machines))
	var printLines func()
	printLines = func() {
		c.clock.After(tracePeriod, printLines)
		fmt.Printf("%.1f s: p50 %v, p99 %v\n", (c.clock.Now() - c.restartTime).Seconds(),
			getQuantile(c.tracedLatencies, 0.5).Round(time.Millisecond), getQuantile(c.tracedLatencies, 0.99).Round(time.Millisecond))
		c.tracedLatencies = nil
		for index, m := range c.machines {
			utilization := m.takeUtilization()
			if m.node == nil {
				previous[index] = iosched.Status{}
				continue
			}
			m.node.GetReport(nil, func(report *node.Report) {
				fmt.Printf("  %d: %s; %s\n", m.id, utilization, formatReport(report, previous[index]))
				previous[index] = report.Disk
			})
		}
	}
	printLines()
}

// takeUtilization formats the percentages of the last tracePeriod: the disk's bytes, requests and syncs, and the link out and in.
func (m *machine) takeUtilization() string {
	costs, work, linkBytes := m.cluster.queueCosts, m.issued, m.cluster.linkBytesPerSecond*tracePeriod.Seconds()
	text := fmt.Sprintf("disk %d+%d+%d link %.0f/%.0f", 100*costs.GetTime(work.byteCount, 0, 0)/tracePeriod,
		100*costs.GetTime(0, work.requestCount, 0)/tracePeriod, 100*costs.GetTime(0, 0, work.syncCount)/tracePeriod,
		100*float64(m.egress.carriedBytes)/linkBytes, 100*float64(m.ingress.carriedBytes)/linkBytes)
	m.issued, m.egress.carriedBytes, m.ingress.carriedBytes = issuedWork{}, 0, 0
	return text
}

func formatReport(report *node.Report, previous iosched.Status) string {
	disk, catchUp := report.Disk, report.CatchUp
	line := fmt.Sprintf("model %.0f MB/s, shares %.2f %.2f;%s", disk.WriteBytesPerSecond/1e6, disk.LatencyShare, disk.Allowance,
		formatUsage("wal", disk.WALUsage, previous.WALUsage))
	for class, usage := range disk.UsageByClass {
		line += formatUsage(iosched.Class(class).String(), usage, previous.UsageByClass[class])
	}
	if disk.UsageByClass[iosched.BackfillRead] != previous.UsageByClass[iosched.BackfillRead] {
		line += fmt.Sprintf("; send window %d KB", catchUp.SendWindowBytes/1000)
	}
	if !report.IsReady || catchUp.GroupCount > 0 {
		line += fmt.Sprintf("; of %d replicas %d count, %d in step; %d gaps of %.1f MB, window %d KB", report.ReplicaCount, report.QuorumCount,
			report.InStepCount, catchUp.GroupCount, float64(catchUp.RemainingBytes)/1e6, catchUp.WindowBytes/1000)
	}
	return line
}

func formatUsage(name string, usage, previous vfs.Usage) string {
	if usage == previous {
		return ""
	}
	byteCount := usage.ReadBytes + usage.WrittenBytes - previous.ReadBytes - previous.WrittenBytes
	return fmt.Sprintf(" %s %.1f/%.0f", name, float64(byteCount)/1e6/tracePeriod.Seconds(), float64(usage.SyncCount-previous.SyncCount)/tracePeriod.Seconds())
}
