// Package loadgen is an open-loop load generator with a verifier. It owns the schedule, the payloads and
// the measurements; a Driver connects it to the system under test.
package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// LatencyTarget is the latency above which appends are counted separately.
const LatencyTarget = 50 * time.Millisecond

// DefaultWorkloadName names a workload that has no name.
const DefaultWorkloadName = "fleet"

// Payload is a kind of generated record value, or "file:" followed by the path of a file of records.
type Payload string

// The generated payloads.
const (
	Telemetry Payload = "telemetry"
	Random    Payload = "random"
)

// RateChange sets a workload's rate at a time after the start.
type RateChange struct {
	At   time.Duration `yaml:"at"`
	Rate float64       `yaml:"rate"`
}

// Workload is one population of producers. Each append picks a key by popularity; a key belongs to one
// producer and one group. Zero values select the defaults.
type Workload struct {
	Name string `yaml:"name"`
	// Rate is the mean of a Poisson process, in records per second, over all cooperating processes.
	Rate        float64      `yaml:"rate"`
	RateChanges []RateChange `yaml:"rate_changes"`
	// Groups restricts the workload to these groups. Key k belongs to Groups[k mod len(Groups)].
	Groups []int `yaml:"groups"`
	// GroupCount, without Groups, restricts it to the first groups.
	GroupCount int `yaml:"group_count"`
	// Library names the client library that the driver should use instead of its own client.
	Library string `yaml:"library"`
	// KeyCount defaults to 20 per group.
	KeyCount int `yaml:"keys"`
	// Skew is the Zipf exponent of key popularity: 0 is uniform, and nil is 0.8.
	Skew *float64 `yaml:"skew"`
	// DistinctKeys appends the record's sequence number to its key, so that compaction removes nothing.
	DistinctKeys bool `yaml:"distinct_keys"`
	// ProducerCount defaults to KeyCount: one key and one group per producer. Fewer producers each
	// write to many groups.
	ProducerCount int `yaml:"producers"`
	// ClientCount is the number of clients that the producers share; a client has one connection per
	// server. The default is one client per producer.
	ClientCount int `yaml:"clients"`
	// SharesClients makes the workload use the clients of the first workload instead of its own.
	SharesClients   bool    `yaml:"shares_clients"`
	Payload         Payload `yaml:"payload"`
	RecordBytes     int     `yaml:"record_bytes"`      // size of a value, default 1000; the mean of a payload file
	RecordsPerBatch int     `yaml:"records_per_batch"` // default 1
	// MaxPendingBytes bounds the values that wait for an outcome, default 256 MiB. Past it, scheduled
	// appends are shed and count as failed.
	MaxPendingBytes int64 `yaml:"max_pending_bytes"`
	// RepeatFile lets a group that has received every record of a payload file receive them again. Otherwise
	// that ends the run with an error, because repeated records overstate compression.
	RepeatFile bool `yaml:"repeat_file"`

	file *payloadFile // set by LoadPayload
}

// Selection names a part of the traffic that gets its own latency series.
type Selection struct {
	Name     string `yaml:"name"`
	Groups   []int  `yaml:"groups"`   // nil selects every group
	Workload string `yaml:"workload"` // empty selects every workload
}

// Config describes a run. Zero values select the defaults.
type Config struct {
	Workloads  []Workload
	Selections []Selection
	// StartTime is the origin of the schedule and of the windows; the default is the end of the setup.
	StartTime time.Time
	Window    time.Duration // default 5 s
	// Timeout is how long after its scheduled time an append is retried, default 10 s.
	Timeout time.Duration
	// This process serves the groups whose index modulo ProcessCount is ProcessIndex.
	ProcessIndex, ProcessCount int
	// TailCount is the number of consumers that follow the end of every group.
	TailCount int
	// Verify keeps four bytes per record, and checks the first tailing consumer and a final read against them.
	Verify bool
	// IsCompacted permits a record to be missing if a later record has its key.
	IsCompacted bool
	// RetentionBytes, if positive, lets the final read of a group start late, provided that it returns half as many bytes.
	RetentionBytes int64
	// ReadTimeout is how long the final reads may make no progress, default 30 s.
	ReadTimeout time.Duration
	Seed        uint64 // 0 selects a random seed
}

// Limits of a configuration. The stamp in each record has no room for more keys.
const (
	maxKeyCount   = 1 << 24
	maxBatchBytes = 64 << 20
)

// withDefaults returns a validated copy of c for a topic of groupCount groups.
func (c Config) withDefaults(groupCount int) (Config, error) {
	c.Window = cmp.Or(c.Window, 5*time.Second)
	c.Timeout = cmp.Or(c.Timeout, 10*time.Second)
	c.ReadTimeout = cmp.Or(c.ReadTimeout, 30*time.Second)
	c.ProcessCount = cmp.Or(c.ProcessCount, 1)
	switch {
	case len(c.Workloads) == 0:
		return c, errors.New("no workload is configured")
	case c.Window < 100*time.Millisecond || c.Timeout < 0 || c.TailCount < 0:
		return c, fmt.Errorf("window %v must be at least 100ms; timeout %v and tailing consumer count %d must not be negative",
			c.Window, c.Timeout, c.TailCount)
	case c.ProcessIndex < 0 || c.ProcessIndex >= c.ProcessCount || c.ProcessCount > groupCount:
		return c, fmt.Errorf("process index %d must be below process count %d, which must not exceed group count %d",
			c.ProcessIndex, c.ProcessCount, groupCount)
	}
	c.Workloads = slices.Clone(c.Workloads)
	names := map[string]bool{}
	for index := range c.Workloads {
		workload := &c.Workloads[index]
		workload.SetDefaults(groupCount)
		if err := workload.LoadPayload(); err != nil {
			return c, err
		}
		if names[workload.Name] {
			return c, fmt.Errorf("workload name %q is used twice", workload.Name)
		}
		names[workload.Name] = true
		if err := workload.Validate(groupCount); err != nil {
			return c, err
		}
	}
	for _, selection := range c.Selections {
		if selection.Workload != "" && !names[selection.Workload] {
			return c, fmt.Errorf("selection %q names unknown workload %q", selection.Name, selection.Workload)
		}
		if err := validateGroups(selection.Groups, groupCount); err != nil {
			return c, fmt.Errorf("selection %q: %w", selection.Name, err)
		}
	}
	return c, nil
}

// SetDefaults fills in the zero fields for a topic of groupCount groups.
func (w *Workload) SetDefaults(groupCount int) {
	w.Name = cmp.Or(w.Name, DefaultWorkloadName)
	if len(w.Groups) == 0 {
		w.Groups = make([]int, min(cmp.Or(max(w.GroupCount, 0), groupCount), groupCount))
		for group := range w.Groups {
			w.Groups[group] = group
		}
	}
	if w.Skew == nil {
		w.Skew = new(0.8)
	}
	w.KeyCount = cmp.Or(w.KeyCount, max(20*len(w.Groups), w.ProducerCount))
	w.ProducerCount = cmp.Or(w.ProducerCount, w.KeyCount)
	w.ClientCount = cmp.Or(w.ClientCount, w.ProducerCount)
	w.Payload = cmp.Or(w.Payload, Telemetry)
	w.RecordBytes = cmp.Or(w.RecordBytes, 1000)
	w.RecordsPerBatch = cmp.Or(w.RecordsPerBatch, 1)
	w.MaxPendingBytes = cmp.Or(w.MaxPendingBytes, 256<<20)
}

// LoadPayload reads the file that Payload names, if any, and sets RecordBytes to the mean size of its values.
func (w *Workload) LoadPayload() (err error) {
	path, isFile := strings.CutPrefix(string(w.Payload), filePayloadPrefix)
	if !isFile || w.file != nil {
		return nil
	}
	if w.file, err = readPayloadFile(path); err != nil {
		return fmt.Errorf("payload %q: %w", w.Payload, err)
	}
	w.RecordBytes = w.file.getMeanValueBytes()
	return nil
}

// Validate checks a workload after SetDefaults and LoadPayload.
func (w *Workload) Validate(groupCount int) error {
	err := errors.Join(validateGroups(w.Groups, groupCount), validateRate(w.Rate))
	for _, change := range w.RateChanges {
		err = cmp.Or(err, validateRate(change.Rate))
	}
	switch {
	case err != nil:
	case w.file == nil && w.Payload != Telemetry && w.Payload != Random:
		err = fmt.Errorf("payload %q is not %s, %s or %sPATH", w.Payload, Telemetry, Random, filePayloadPrefix)
	case w.file != nil && w.RepeatFile && !w.file.isRepeatable():
		err = fmt.Errorf("payload %q cannot repeat: its values must be all JSON objects or all protobuf messages, "+
			"without repetition numbers", w.Payload)
	case w.GroupCount != 0 && w.GroupCount != len(w.Groups):
		err = fmt.Errorf("group_count %d is outside 1 to %d, or contradicts groups", w.GroupCount, groupCount)
	case w.KeyCount < 1 || w.KeyCount > maxKeyCount:
		err = fmt.Errorf("key count %d is outside 1 to %d", w.KeyCount, maxKeyCount)
	case w.ProducerCount < 1 || w.ProducerCount > w.KeyCount:
		err = fmt.Errorf("producer count %d is outside 1 to key count %d", w.ProducerCount, w.KeyCount)
	case w.ClientCount < 1:
		err = fmt.Errorf("client count %d is below 1", w.ClientCount)
	case !(*w.Skew >= 0 && *w.Skew <= 10):
		err = fmt.Errorf("skew %v is outside 0 to 10", *w.Skew)
	case (w.file == nil && w.RecordBytes <= stampBytes) || w.RecordBytes > maxBatchBytes:
		err = fmt.Errorf("record size %d is outside %d to %d bytes", w.RecordBytes, stampBytes+1, maxBatchBytes)
	case w.RecordsPerBatch < 1 || int64(w.RecordsPerBatch) > min(maxBatchBytes, w.MaxPendingBytes)/int64(w.RecordBytes):
		err = fmt.Errorf("a batch of %d records of %d bytes is outside 1 to %d bytes",
			w.RecordsPerBatch, w.RecordBytes, min(maxBatchBytes, w.MaxPendingBytes))
	}
	if err != nil {
		return fmt.Errorf("workload %q: %w", w.Name, err)
	}
	return nil
}

func validateRate(rate float64) error {
	if !(rate >= 0 && rate <= 1e8) {
		return fmt.Errorf("rate %v is outside 0 to 100000000 per second", rate)
	}
	return nil
}

func validateGroups(groups []int, groupCount int) error {
	for _, group := range groups {
		if group < 0 || group >= groupCount {
			return fmt.Errorf("group %d is outside 0 to %d", group, groupCount-1)
		}
	}
	return nil
}

func (w *Workload) getGroup(key int) int { return w.Groups[key%len(w.Groups)] }

// getProducer advances by one more in each round over the groups, so that a producer reaches all groups
// even if the two counts have a common divisor.
func (w *Workload) getProducer(key int) int {
	if w.ProducerCount == w.KeyCount {
		return key
	}
	return (key%len(w.Groups) + key/len(w.Groups)) % w.ProducerCount
}

// getKeyShares returns the fraction of the rate that each key gets.
func (w *Workload) getKeyShares() []float64 {
	shares := make([]float64, w.KeyCount)
	total := 0.0
	for key := range shares {
		shares[key] = math.Pow(float64(key+1), -*w.Skew)
		total += shares[key]
	}
	for key := range shares {
		shares[key] /= total
	}
	return shares
}

// GetGroupShares returns the fraction of the rate that each group gets. The defaults must be set.
func (w *Workload) GetGroupShares(groupCount int) []float64 {
	shares := make([]float64, groupCount)
	for key, share := range w.getKeyShares() {
		shares[w.getGroup(key)] += share
	}
	return shares
}
