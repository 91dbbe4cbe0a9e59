package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// FormatCounts returns "key count" pairs, sorted by key.
func FormatCounts[K ~string](counts map[K]int64) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, counts[key]))
	}
	return strings.Join(parts, ", ")
}

// FormatWindows returns a table with one row per window. Latencies are in milliseconds.
func (r *Result) FormatWindows() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	header := "time\tacked/s\tp50\tp99\tp99.9\tmax\t>50ms\tfailed\trefusals\t"
	others := slices.Clone(r.Series[1:])
	if len(r.Delivery.Windows) > 0 {
		others = append(others, r.Delivery)
	}
	for _, series := range others {
		header += series.Name + " p99\t"
	}
	_, _ = fmt.Fprintln(table, header)
	for index, window := range r.Series[0].Windows {
		start, s := time.Duration(index)*r.Window, window.Summarize()
		row := fmt.Sprintf("%gs\t%.0f\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t", start.Seconds(),
			float64(s.AcknowledgedCount)/min(r.Window, r.Duration-start).Seconds(),
			s.P50, s.P99, s.P999, s.Max, s.AboveTargetCount, s.FailedCount, s.RefusalCount)
		for _, series := range others {
			row += series.GetWindows(index, index+1).GetWorstP99().String() + "\t"
		}
		_, _ = fmt.Fprintln(table, row)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	return text.String()
}

// FormatLine returns the series' totals on one line.
func (s *Series) FormatLine() string {
	return fmt.Sprintf("%s: worst window p99 %v  %v", s.Name, s.GetWorstP99(), s.GetTotal().Summarize())
}

// FormatSummary returns the totals, with the verification last.
func (r *Result) FormatSummary() string {
	acknowledgedCount := r.Series[0].GetTotal().AcknowledgedCount
	seconds := max(r.Duration, time.Millisecond).Seconds()
	lines := []string{fmt.Sprintf("acknowledged: %d appends in %.1f s (%.0f/s), %.1f%% merged into a predecessor's batch",
		acknowledgedCount, seconds, float64(acknowledgedCount)/seconds, 100*float64(r.MergedCount)/float64(max(acknowledgedCount, 1)))}
	for _, series := range r.Series {
		lines = append(lines, series.FormatLine())
	}
	if delivery := r.Delivery.GetTotal().Summarize(); delivery.AcknowledgedCount > 0 {
		lines = append(lines, fmt.Sprintf("delivery: p50 %v  p99 %v  p99.9 %v  max %v ms", delivery.P50, delivery.P99, delivery.P999, delivery.Max))
	}
	if r.ReplayedBytes > 0 || r.ReplayErrorCount > 0 {
		lines = append(lines, fmt.Sprintf("replayed: %.0f MB, %d failed passes", float64(r.ReplayedBytes)/1e6, r.ReplayErrorCount))
	}
	if len(r.Retries) > 0 {
		lines = append(lines, "retries: "+FormatCounts(r.Retries))
	}
	gap := r.GetLongestGap()
	lines = append(lines, fmt.Sprintf("longest acknowledgement gap: %v ms, group %d at %.1f s", ToMillis(gap.Length), gap.Group, gap.Start.Seconds()))
	switch v := r.Verification; {
	case v == nil:
		lines = append(lines, "not verified")
	case v.Err() != nil:
		lines = append(append(lines, v.Examples...), v.Err().Error())
	default:
		lines = append(lines, fmt.Sprintf("verification passed: %d acknowledged records (%d since compacted, %d never read), %d refused, %d uncertain",
			v.AcknowledgedCount, v.CompactedCount, v.NeverReadCount, v.RefusedCount, v.UncertainCount))
	}
	return strings.Join(lines, "\n") + "\n"
}
