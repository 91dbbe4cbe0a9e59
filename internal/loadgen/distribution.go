package loadgen

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxRecordedLatency is where the histogram saturates; the maximum itself stays exact.
const maxRecordedLatency = 10 * time.Minute

// Millis is a latency in milliseconds. It is infinite if it falls on a failed append, and "inf" in JSON.
type Millis float64

// ToMillis converts a duration.
func ToMillis(duration time.Duration) Millis { return Millis(duration.Microseconds()) / 1000 }

// IsInfinite reports whether the latency is that of a failed append.
func (m Millis) IsInfinite() bool { return math.IsInf(float64(m), 1) }

func (m Millis) String() string {
	if m.IsInfinite() {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte(`"inf"`), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(data []byte) error {
	if string(data) == `"inf"` {
		*m = Millis(math.Inf(1))
		return nil
	}
	return json.Unmarshal(data, (*float64)(m))
}

// Counts are the additive figures of a Distribution, in records.
type Counts struct {
	ScheduledCount    int64 `json:"scheduled"`
	AcknowledgedCount int64 `json:"acknowledged"`
	SlowCount         int64 `json:"acknowledged_above_50ms"`
	ShedCount         int64 `json:"shed"`     // never sent, because of MaxPendingBytes
	RefusalCount      int64 `json:"refusals"` // attempts that the server refused as overloaded
}

// Distribution holds the latencies of the appends scheduled in some interval. Those that were not
// acknowledged count as infinite.
type Distribution struct {
	Counts
	maxLatency time.Duration
	histogram  *hdrhistogram.Histogram // microseconds, rounded up by less than 1%
}

// Summary is the usual view of a Distribution.
type Summary struct {
	Counts
	FailedCount      int64  `json:"failed"`
	AboveTargetCount int64  `json:"above_50ms"` // includes the failed
	P50              Millis `json:"p50_ms"`
	P99              Millis `json:"p99_ms"`
	P999             Millis `json:"p99_9_ms"`
	Max              Millis `json:"max_ms"`
}

func newDistribution() *Distribution {
	return &Distribution{histogram: hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)}
}

func (d *Distribution) record(latency time.Duration, recordCount int) {
	d.AcknowledgedCount += int64(recordCount)
	if latency > LatencyTarget {
		d.SlowCount += int64(recordCount)
	}
	d.maxLatency = max(d.maxLatency, latency)
	// The value is clamped to the histogram's range, so recording cannot fail.
	_ = d.histogram.RecordValues(min(max(latency, 0), maxRecordedLatency).Microseconds(), int64(recordCount))
}

func (d *Distribution) add(other *Distribution) {
	d.ScheduledCount += other.ScheduledCount
	d.AcknowledgedCount += other.AcknowledgedCount
	d.SlowCount += other.SlowCount
	d.ShedCount += other.ShedCount
	d.RefusalCount += other.RefusalCount
	d.maxLatency = max(d.maxLatency, other.maxLatency)
	d.histogram.Merge(other.histogram)
}

// GetQuantile returns the latency that a fraction of the scheduled appends did not exceed.
func (d *Distribution) GetQuantile(fraction float64) Millis {
	rank := int64(math.Ceil(fraction*float64(d.ScheduledCount) - 1e-6))
	if rank > d.AcknowledgedCount {
		return Millis(math.Inf(1))
	}
	if rank == 0 {
		return 0
	}
	microseconds := d.histogram.ValueAtPercentile(100 * float64(rank) / float64(d.AcknowledgedCount))
	return ToMillis(min(time.Duration(microseconds)*time.Microsecond, d.maxLatency))
}

// Summarize returns the counts and the usual quantiles.
func (d *Distribution) Summarize() Summary {
	failedCount := d.ScheduledCount - d.AcknowledgedCount
	return Summary{
		Counts: d.Counts, FailedCount: failedCount, AboveTargetCount: d.SlowCount + failedCount,
		P50: d.GetQuantile(0.5), P99: d.GetQuantile(0.99), P999: d.GetQuantile(0.999), Max: d.GetQuantile(1),
	}
}

type distributionJSON struct {
	Summary
	MaxAcknowledged time.Duration `json:"max_acknowledged_ns"`
	Histogram       string        `json:"histogram"` // HdrHistogram's compressed encoding
}

// MarshalJSON writes the summary for readers, and the histogram for merging.
func (d *Distribution) MarshalJSON() ([]byte, error) {
	encoded, err := d.histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(distributionJSON{d.Summarize(), d.maxLatency, string(encoded)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Distribution) UnmarshalJSON(data []byte) error {
	var decoded distributionJSON
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	histogram, err := hdrhistogram.Decode([]byte(decoded.Histogram))
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	if histogram.TotalCount() != decoded.AcknowledgedCount {
		return fmt.Errorf("histogram has %d values for %d acknowledged appends", histogram.TotalCount(), decoded.AcknowledgedCount)
	}
	*d = Distribution{Counts: decoded.Counts, maxLatency: decoded.MaxAcknowledged, histogram: histogram}
	return nil
}

func (s Summary) String() string {
	return fmt.Sprintf("p50 %v  p99 %v  p99.9 %v  max %v ms  above 50 ms %d of %d  failed %d (shed %d)  refusals %d",
		s.P50, s.P99, s.P999, s.Max, s.AboveTargetCount, s.ScheduledCount, s.FailedCount, s.ShedCount, s.RefusalCount)
}
