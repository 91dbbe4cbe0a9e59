package lab

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"pacelog/internal/loadgen"
)

// maxSummaryItems keeps the summary of a repeating schedule short; the JSON report has every item.
const maxSummaryItems = 3

// FormatTimeline returns the latency of each window and the events.
func (r *Report) FormatTimeline() string {
	text := r.Load.FormatWindows()
	for _, event := range r.Events {
		text += event.String() + "\n"
	}
	return text
}

func formatBytes(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("%.2f s", *seconds)
}

func (r *Recovery) format() string {
	total := r.Total
	var nodes []string
	for _, returning := range r.Nodes {
		nodes = append(nodes, fmt.Sprint(returning.Node))
	}
	text := fmt.Sprintf("restart of node %s at %.1f s, %d groups: counts for quorum after %s, in step after %s",
		strings.Join(nodes, ","), r.StartSeconds, r.GroupCount, formatSeconds(total.QuorumSeconds), formatSeconds(total.InStepSeconds))
	if r.Roofline != nil {
		text += fmt.Sprintf("\n  roofline %.2f s (%s, compression %.1f)", r.Roofline.Seconds, r.Roofline.Bottleneck, r.Roofline.CompressionRatio)
		if total.InStepSeconds != nil {
			text += fmt.Sprintf("; taken/roofline %.2f", *total.InStepSeconds/r.Roofline.Seconds)
		}
	}
	text += fmt.Sprintf("\n  missed %s, %s after compaction, %s as stored; received %s (%s snapshot), peak in flight %s, %d source changes",
		formatBytes(total.MissedBytes), formatBytes(total.NeededBytes), formatBytes(total.StoredBytes), formatBytes(total.ReceivedBytes),
		formatBytes(total.SnapshotBytes), formatBytes(total.PeakInflightBytes), total.SourceChangeCount)
	if total.StoredBytes > 0 {
		text += fmt.Sprintf("; received/stored %.2f", float64(total.ReceivedBytes)/float64(total.StoredBytes))
	}
	for _, phase := range r.Latency {
		if phase.Total.ScheduledCount == 0 {
			continue
		}
		text += fmt.Sprintf("\n  %s: worst window p99 %v  %v", phase.Name, phase.WorstP99, phase.Total)
	}
	return text
}

func (f Failover) format() string {
	text := fmt.Sprintf("%s of nodes %v at %.1f s: %d of %d led groups moved", f.Event.Action, f.Event.Nodes, f.Event.Seconds, f.MovedCount, f.LedCount)
	if f.MovedCount > 0 {
		text += fmt.Sprintf(", elected after %v to %v ms", f.FirstElection, f.LastElection)
	}
	return text
}

func appendItems[T interface{ format() string }](lines []string, items []T, noun string) []string {
	for _, item := range items[:min(len(items), maxSummaryItems)] {
		lines = append(lines, item.format())
	}
	if len(items) > maxSummaryItems {
		lines = append(lines, fmt.Sprintf("%d more %s are in report.json", len(items)-maxSummaryItems, noun))
	}
	return lines
}

// countRefusals covers each node's last process.
func (r *Report) countRefusals() (count int64) {
	for _, usage := range r.Nodes {
		if usage.Report != nil {
			count += usage.Report.Counters.RefusalCount
		}
	}
	return count
}

// FormatSummary returns the figures of the whole run, with the verdict last.
func (r *Report) FormatSummary() string {
	lines := []string{fmt.Sprintf("%s: %s", r.Scenario, r.Conditions)}
	leadership, c := r.Leadership, r.Cost
	lines = appendItems(lines, leadership.Failovers, "faults")
	changes := fmt.Sprintf("leader changes: %d", len(leadership.Changes))
	if len(leadership.Changes) > 0 {
		changes += fmt.Sprintf(" (%s); most of one group in 60 s: %d, or %d without first failures",
			loadgen.FormatCounts(leadership.CountByReason), leadership.MaxPerMinute, leadership.MaxPerMinuteWithoutFirstFailure)
	}
	lines = appendItems(append(lines, changes), r.Recoveries, "restarts")
	lines = appendItems(lines, r.Congestions, "backlogs")
	if refusalCount := r.countRefusals(); refusalCount > 0 {
		lines = append(lines, fmt.Sprintf("refused by the nodes: %d batches", refusalCount))
	}
	lines = append(lines,
		fmt.Sprintf("cost: disk %s written (amplification %.2f), %s read; CPU per append %.0f µs in the nodes, %.0f µs in the lab; peak RSS %s; largest uncompacted log %d MiB",
			formatBytes(c.DiskWrittenBytes), c.WriteAmplification, formatBytes(c.DiskReadBytes), c.CPUMicrosPerAppend, c.LabMicrosPerAppend,
			humanize.IBytes(uint64(c.PeakRSSBytes)), c.PeakUncompactedBytes>>20),
		strings.TrimSpace(r.Load.FormatSummary()))
	if replicas := r.Replicas; replicas != nil && len(replicas.Findings) == 0 {
		lines = append(lines, fmt.Sprintf("replicas are equal: %d groups, %d records", replicas.GroupCount, replicas.RecordCount))
	}
	for _, warning := range r.Warnings {
		lines = append(lines, "warning: "+warning)
	}
	for _, failure := range r.Failures {
		lines = append(lines, "FAILED: "+failure)
	}
	if len(r.Failures) == 0 {
		lines = append(lines, "PASSED")
	}
	return strings.Join(lines, "\n") + "\n"
}
