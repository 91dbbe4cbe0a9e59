package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"pacelog/internal/node"
)

const sampleInterval = 500 * time.Millisecond

// sampleReports checks the bounds that the node reports, and keeps the report for its counters.
func (p *process) sampleReports() {
	c := p.cluster
	if p.isEnded {
		return
	}
	c.scheduler.After(sampleInterval, p.sampleReports)
	p.node.GetReport(nil, func(report *node.Report) {
		p.report = report
		p.checkStallsAreReported(report)
		p.isUnconfirmedCopy = p.isUnconfirmedCopy && !report.IsReady
		if twin := c.faults.twin; twin != nil && twin.config.ID == p.config.ID {
			p.recordDiskLoss() // either of the two may displace the other
		}
		p.damage.noteIncarnation(report.Incarnation)
		if !c.profile.skipsInvariantChecks {
			// The model learns of a membership that this batch has committed only at the end of the batch.
			c.scheduler.After(0, func() { c.checkReadyNode(report) })
		}
		p.checkReferences(report)
		if strings.Contains(report.Health, "shedding load") {
			c.counts["node shedding load"]++
		}
		if report.WALBytes > 4*p.config.MemoryLimitBytes {
			c.fail(checkBounds, "node %d would replay %d WAL bytes, with a memory limit of %d", p.config.ID, report.WALBytes, p.config.MemoryLimitBytes)
		}
		if limit := c.catalog.Settings.CatchUpMaxInflightBytes; report.CatchUp.PeakInflightBytes > limit {
			c.fail(checkBounds, "node %d had %d catch-up bytes in flight, above the cap of %d", p.config.ID, report.CatchUp.PeakInflightBytes, limit)
		}
	})
}

func (p *process) addReportCounts() {
	for _, checked := range p.replicas {
		p.cluster.counts["KiB that bypassed the WAL"] += checked.replica.GetSkippedBytes() >> 10
	}
	if p.report == nil {
		return
	}
	counts, counters, catchUp := p.cluster.counts, &p.report.Counters, &p.report.CatchUp
	counts["append refused by admission"] += counters.RefusalCount
	counts["checkpoint installed"] += counters.CheckpointInstallCount
	counts["leader with a gap"] += counters.LeaderWithGapCount
	counts["damaged range dropped"] += counters.DamagedRangeCount
	counts["KiB reused from a quarantine"] += counters.ReusedBytes >> 10
	counts["backfill source change"] += catchUp.SourceChangeCount
	counts["backfill KiB of entries"] += (catchUp.ReceivedBytes - catchUp.SnapshotBytes) >> 10
	counts["backfill KiB of snapshots"] += catchUp.SnapshotBytes >> 10
	for reason, count := range counters.HeldTransfers {
		counts["transfer held: "+reason] += count
	}
}

// logEvents are the log messages that the simulator counts, by prefix. One that reports lost data is a
// violation unless the simulator has caused that kind of damage on the server.
var logEvents = []struct {
	prefix, countName string
	isExcused         func(*damage, *slog.Record) bool
}{
	{"this node's disk has lost confirmed writes", "rollback detected", (*damage).explainsQuarantine},
	{"quarantining this node's data", "data quarantined", (*damage).explainsQuarantine},
	{"dropped a damaged range", "damage detected", (*damage).explainsDroppedRange},
	{"dropped a damaged file of producer state", "damaged producer state detected", (*damage).explainsDroppedProducers},
	{"all voters have confirmed the copied", "copy confirmed", nil},
	{"WAL write failed", "WAL write failed", nil},
	{"segment operation failed", "segment operation failed", nil},
	{"compaction failed", "compaction failed", nil},
	{"could not retain WAL files", "retention of WAL files failed", nil},
	{"deferred flush failed", "deferred flush failed", nil},
}

// forbiddenLogPrefixes start the messages about malformed input, which the simulated network never delivers, and
// about a defect of the columnar codec.
var forbiddenLogPrefixes = []string{
	"dropped the rest of a malformed frame", "dropped a malformed checkpoint", "dropped a backfill message",
	"stored a block with zstd",
}

// logHandler is the slog.Handler of one server's nodes.
type logHandler struct {
	server *server
	isCopy bool // the node runs on a copy of the disk
}

func (h *logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *logHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h *logHandler) WithGroup(string) slog.Handler { return h }

func (h *logHandler) Handle(_ context.Context, record slog.Record) error {
	c := h.server.cluster
	line := h.formatRecord(&record)
	if c.extendFingerprint([]byte(line)); !h.isCopy {
		c.logEvent("%s", line)
	}
	for _, event := range logEvents {
		if !strings.HasPrefix(record.Message, event.prefix) {
			continue
		}
		if c.counts[event.countName]++; event.isExcused != nil && !event.isExcused(&h.server.damage, &record) {
			c.fail(checkDurability, "an undamaged disk lost data: %s", line)
		}
	}
	for _, prefix := range forbiddenLogPrefixes {
		if strings.HasPrefix(record.Message, prefix) {
			c.fail(checkNodeError, "%s", line)
		}
	}
	return nil
}

func (h *logHandler) formatRecord(record *slog.Record) string {
	line := fmt.Sprintf("node %d: %s", h.server.config.ID, record.Message)
	record.Attrs(func(attribute slog.Attr) bool {
		line += " " + attribute.String()
		return true
	})
	return line
}
