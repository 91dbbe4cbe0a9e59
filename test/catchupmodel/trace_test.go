package catchupmodel

import (
	"flag"
	"fmt"
	"time"

	"pacelog/internal/node"
	"pacelog/internal/storage/iosched"
	"pacelog/internal/storage/vfs"
)

var isTracing = flag.Bool("trace", false, "print each node's disk work in MB/s and syncs/s")

const tracePeriod = 2 * time.Second

// traceDisks prints a line for each running node in each tracePeriod from now on.
func (c *cluster) traceDisks() {
	for _, m := range c.machines {
		var previous iosched.Status
		var printLine func()
		printLine = func() {
			c.clock.After(tracePeriod, printLine)
			if m.node == nil {
				previous = iosched.Status{}
				return
			}
			m.node.GetReport(nil, func(report *node.Report) {
				disk := report.Disk
				line := fmt.Sprintf("node %d at %.0f s: %.0f MB/s, WAL takes %.1f ms, %d stalls;%s", m.id, c.clock.Now().Seconds(),
					disk.WriteBytesPerSecond/1e6, disk.WALBaseline.Seconds()*1000, disk.StallCount, formatUsage("wal", disk.WALUsage, previous.WALUsage))
				for class, usage := range disk.UsageByClass {
					line += formatUsage(iosched.Class(class).String(), usage, previous.UsageByClass[class])
				}
				fmt.Println(line)
				previous = disk
			})
		}
		printLine()
	}
}

func formatUsage(name string, usage, previous vfs.Usage) string {
	if usage == previous {
		return ""
	}
	byteCount := usage.ReadBytes + usage.WrittenBytes - previous.ReadBytes - previous.WrittenBytes
	return fmt.Sprintf(" %s %.1f/%.0f", name, float64(byteCount)/1e6/tracePeriod.Seconds(), float64(usage.SyncCount-previous.SyncCount)/tracePeriod.Seconds())
}
