package loadgen

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

const resultVersion = 1

// Series is the latency of one selection over time.
type Series struct {
	Name    string          `json:"name"`
	Windows []*Distribution `json:"windows"`
}

// GetWindows returns the windows with an index in [first, end) that exist.
func (s *Series) GetWindows(first, end int) *Series {
	end = min(end, len(s.Windows))
	return &Series{Name: s.Name, Windows: s.Windows[min(first, end):end]}
}

// GetTotal returns the distribution over all windows.
func (s *Series) GetTotal() *Distribution {
	total := newDistribution()
	for _, window := range s.Windows {
		total.add(window)
	}
	return total
}

// GetWorstP99 returns the highest p99 of any window.
func (s *Series) GetWorstP99() (worst Millis) {
	for _, window := range s.Windows {
		worst = max(worst, window.GetQuantile(0.99))
	}
	return worst
}

// MarshalJSON adds the figures that are derived from the windows.
func (s *Series) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Name     string          `json:"name"`
		Total    Summary         `json:"total"`
		WorstP99 Millis          `json:"worst_window_p99_ms"`
		Windows  []*Distribution `json:"windows"`
	}{s.Name, s.GetTotal().Summarize(), s.GetWorstP99(), s.Windows})
}

func (s *Series) add(other *Series) {
	for index, window := range other.Windows {
		if index == len(s.Windows) {
			s.Windows = append(s.Windows, newDistribution())
		}
		s.Windows[index].add(window)
	}
}

// Gap is the longest time during which a group had an append outstanding and acknowledged none.
type Gap struct {
	Group  int           `json:"group"`
	Start  time.Duration `json:"start_ns"`
	Length time.Duration `json:"length_ns"`
}

// Violation is a kind of broken promise.
type Violation string

// The violations.
const (
	Lost              Violation = "lost"
	Duplicated        Violation = "duplicated"
	Reordered         Violation = "reordered"
	WrongOffset       Violation = "wrong_offset"
	Corrupted         Violation = "corrupted"
	RefusedButWritten Violation = "refused_but_written"
)

// Verification compares what was sent with what was read. Counts are records.
type Verification struct {
	AcknowledgedCount int64 `json:"acknowledged"`
	RefusedCount      int64 `json:"refused"`
	UncertainCount    int64 `json:"uncertain"`
	// CompactedCount records were superseded and missing from the final read. NeverReadCount records were
	// also missed by the tailing consumer, so their content was not checked.
	CompactedCount int64               `json:"compacted"`
	NeverReadCount int64               `json:"never_read"`
	Violations     map[Violation]int64 `json:"violations"`
	Examples       []string            `json:"examples,omitempty"`
}

// Err returns an error if any promise was broken.
func (v *Verification) Err() error {
	if len(v.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("verification failed: %s", FormatCounts(v.Violations))
}

func (v *Verification) add(other *Verification) {
	v.AcknowledgedCount += other.AcknowledgedCount
	v.RefusedCount += other.RefusedCount
	v.UncertainCount += other.UncertainCount
	v.CompactedCount += other.CompactedCount
	v.NeverReadCount += other.NeverReadCount
	addCounts(v.Violations, other.Violations)
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExampleCount)]
}

func addCounts[K comparable](total, other map[K]int64) {
	for key, count := range other {
		total[key] += count
	}
}

// Result is the outcome of a run, or of several processes' runs after Merge.
type Result struct {
	Version   int           `json:"version"`
	StartTime time.Time     `json:"start_time"`
	Duration  time.Duration `json:"duration_ns"`
	Window    time.Duration `json:"window_ns"`
	// Series has all traffic first, then each selection.
	Series []*Series `json:"series"`
	// GeneratorLag is how late the generator issued the first append of each turn. It is part of the latency.
	GeneratorLag Series `json:"generator_lag"`
	// Delivery is the time from an append's scheduled time until a tailing consumer has it.
	Delivery *Series          `json:"delivery"`
	Gaps     []Gap            `json:"acknowledgement_gaps"`
	Retries  map[string]int64 `json:"retries"` // records, by cause
	// MergedCount records shared a batch with an earlier append, because their stream's pipeline was full.
	MergedCount      int64         `json:"merged"`
	ReplayedBytes    int64         `json:"replayed_bytes"`
	ReplayErrorCount int64         `json:"replay_errors"`
	Verification     *Verification `json:"verification"` // nil if the run was not verified
}

// GetLongestGap returns the longest acknowledgement gap of any group.
func (r *Result) GetLongestGap() (longest Gap) {
	for _, gap := range r.Gaps {
		if gap.Length > longest.Length {
			longest = gap
		}
	}
	return longest
}

// Err returns an error if the verification failed, or if no append was acknowledged, which would make it
// meaningless.
func (r *Result) Err() error {
	if r.Verification != nil && r.Verification.Err() != nil {
		return r.Verification.Err()
	}
	if total := r.Series[0].GetTotal(); total.ScheduledCount > 0 && total.AcknowledgedCount == 0 {
		return fmt.Errorf("none of %d appends was acknowledged; retries: %s", total.ScheduledCount, FormatCounts(r.Retries))
	}
	return nil
}

// ParseResult decodes a Result from JSON.
func ParseResult(data []byte) (*Result, error) {
	var result Result
	if err := json.Unmarshal(data, &result); err != nil {
		return nil, err
	}
	if result.Version != resultVersion {
		return nil, fmt.Errorf("result has version %d, expected %d", result.Version, resultVersion)
	}
	isIncomplete := func(series *Series) bool { return series == nil || slices.Contains(series.Windows, nil) }
	if result.Window <= 0 || len(result.Series) == 0 || isIncomplete(result.Delivery) ||
		isIncomplete(&result.GeneratorLag) || slices.ContainsFunc(result.Series, isIncomplete) {
		return nil, errors.New("result lacks its window length or a latency series")
	}
	return &result, nil
}

// Merge combines the results of processes that shared a start time. The merged result is verified only
// if every part was.
func Merge(results []*Result) (*Result, error) {
	first := results[0]
	merged := &Result{
		Version: resultVersion, StartTime: first.StartTime, Window: first.Window, Retries: map[string]int64{},
		GeneratorLag: Series{Name: first.GeneratorLag.Name},
		Delivery:     &Series{Name: first.Delivery.Name}, Verification: &Verification{Violations: map[Violation]int64{}},
	}
	for _, series := range first.Series {
		merged.Series = append(merged.Series, &Series{Name: series.Name})
	}
	for index, result := range results {
		if result.StartTime.Sub(first.StartTime).Abs() > time.Millisecond || result.Window != first.Window {
			return nil, fmt.Errorf("result %d has start time %v and window %v, but result 1 has %v and %v",
				index+1, result.StartTime, result.Window, first.StartTime, first.Window)
		}
		if !slices.EqualFunc(result.Series, first.Series, func(a, b *Series) bool { return a.Name == b.Name }) {
			return nil, fmt.Errorf("result %d has other selections than result 1", index+1)
		}
		for position, series := range result.Series {
			merged.Series[position].add(series)
		}
		merged.Delivery.add(result.Delivery)
		merged.GeneratorLag.add(&result.GeneratorLag)
		merged.Duration = max(merged.Duration, result.Duration)
		merged.Gaps = append(merged.Gaps, result.Gaps...)
		addCounts(merged.Retries, result.Retries)
		merged.MergedCount += result.MergedCount
		merged.ReplayedBytes += result.ReplayedBytes
		merged.ReplayErrorCount += result.ReplayErrorCount
		if result.Verification == nil {
			merged.Verification = nil
		} else if merged.Verification != nil {
			merged.Verification.add(result.Verification)
		}
	}
	return merged, nil
}
