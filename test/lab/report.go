package lab

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"pacelog/internal/api"
	"pacelog/internal/ids"
	"pacelog/internal/loadgen"
	"pacelog/internal/node"
)

// maxHostBusyShare is the use of the host's cores beyond which waiting for one shows in a p99.
const maxHostBusyShare = 0.75

// Event is an action that the schedule took. Seconds count from the start of the load.
type Event struct {
	Seconds       float64 `json:"seconds"`
	LengthSeconds float64 `json:"length_seconds"`
	Action        string  `json:"action"`
	Nodes         []int   `json:"nodes,omitempty"`
	Detail        string  `json:"detail,omitempty"`
	isFault       bool
}

func (e Event) String() string {
	text := fmt.Sprintf("%7.1f s  %s", e.Seconds, e.Action)
	if len(e.Nodes) > 0 {
		text += fmt.Sprint(" nodes ", e.Nodes)
	}
	if e.Detail != "" {
		text += ": " + e.Detail
	}
	if e.LengthSeconds >= 0.1 {
		text += fmt.Sprintf(" (took %.1f s)", e.LengthSeconds)
	}
	return text
}

// BacklogSample is what the nodes still had to backfill, in stored bytes.
type BacklogSample struct {
	Seconds        float64 `json:"seconds"`
	RemainingBytes int64   `json:"remaining_bytes"`
}

// NodeUsage covers all of a node's processes until the end of the load, setup and preloads included.
type NodeUsage struct {
	Node                 ids.Node     `json:"node"`
	CPUSeconds           float64      `json:"cpu_seconds"`
	PeakRSSBytes         int64        `json:"peak_rss_bytes"`
	DiskReadBytes        int64        `json:"disk_read_bytes"`
	DiskWrittenBytes     int64        `json:"disk_written_bytes"`
	SyncCount            int64        `json:"sync_count"`
	HostExcessSeconds    float64      `json:"host_excess_seconds"`
	MaxHostExcessSeconds float64      `json:"max_host_excess_seconds"`
	Report               *node.Report `json:"last_report"`
	cpuTime              time.Duration
}

// Cost is the resource use of all nodes during the load, without preloads.
type Cost struct {
	DiskReadBytes    int64 `json:"disk_read_bytes"`
	DiskWrittenBytes int64 `json:"disk_written_bytes"`
	SyncCount        int64 `json:"sync_count"`
	// WriteAmplification is the bytes written per byte of an acknowledged live value and replica.
	WriteAmplification float64 `json:"write_amplification"`
	CPUMicrosPerAppend float64 `json:"cpu_us_per_append"`
	LabMicrosPerAppend float64 `json:"lab_cpu_us_per_append"`
	PeakRSSBytes       int64   `json:"peak_rss_bytes"`
	PeakInflightBytes  int64   `json:"peak_inflight_bytes"`
	// PeakUncompactedBytes is the largest uncompacted log of any replica.
	PeakUncompactedBytes int64 `json:"peak_uncompacted_bytes"`
}

// Report is the outcome of a scenario.
type Report struct {
	Scenario           string            `json:"scenario"`
	Conditions         string            `json:"conditions"`
	Failures           []string          `json:"failures"` // empty if the run passed
	Warnings           []string          `json:"warnings"`
	Events             []Event           `json:"events"`
	AffectedGroupCount int               `json:"affected_group_count"`
	Recoveries         []*Recovery       `json:"recoveries"`
	Congestions        []Congestion      `json:"congestions"`
	Cost               Cost              `json:"cost"`
	Leadership         Leadership        `json:"leadership"`
	Replicas           *api.Verification `json:"replica_comparison"`
	Load               *loadgen.Result   `json:"load"`
	Backlog            []BacklogSample   `json:"backlog"`
	HostBusyShares     []float64         `json:"host_busy_shares"` // of all cores, by window
	Nodes              []NodeUsage       `json:"nodes"`
}

func (r *Report) addFailure(err error) {
	if err != nil && !slices.ContainsFunc(r.Failures, func(failure string) bool { return strings.Contains(failure, err.Error()) }) {
		r.Failures = append(r.Failures, err.Error())
	}
}

func (e *experiment) describeConditions() string {
	s := e.scenario
	enforcer := "emulated limits"
	if e.options.KernelBinary != "" {
		enforcer = "shipped binary, kernel limits"
	}
	var totalRate float64
	for _, workload := range s.Workloads {
		totalRate += workload.Rate
	}
	text := fmt.Sprintf("%d nodes, %d racks, %d groups of %d replicas, %g appends/s of %s; %s: %s; %d host cores",
		s.NodeCount, s.RackCount, s.GroupCount, s.ReplicaCount, totalRate, s.Workloads[0].Payload, enforcer, formatLimits(e.limits), runtime.NumCPU())
	if len(s.Experiments) > 0 {
		text += fmt.Sprint("; experiments ", s.Experiments)
	}
	return text
}

// fillReport derives the figures, once the monitors have stopped.
func (e *experiment) fillReport(r *Report, total cost) error {
	scenario := e.scenario
	r.Scenario, r.Conditions, r.AffectedGroupCount = scenario.Name, e.describeConditions(), e.affectedCount
	r.Events = slices.SortedStableFunc(slices.Values(e.events), func(a, b Event) int { return cmp.Compare(a.Seconds, b.Seconds) })
	r.Backlog, r.Recoveries = e.backlog, e.recoveries
	r.Leadership = summarizeLeadership(e.elections, r.Events, e.runner.GetStartTime())
	maxGoodput := float64(e.limits.DiskBytesPerSecond) * float64(scenario.NodeCount) / float64(scenario.ReplicaCount)
	r.Congestions = findCongestions(e.progress, maxGoodput)

	appendCount := float64(max(r.Load.Series[0].GetTotal().AcknowledgedCount, 1))
	r.Cost = Cost{
		DiskReadBytes: total.ReadBytes, DiskWrittenBytes: total.WrittenBytes, SyncCount: total.SyncCount,
		WriteAmplification:   float64(total.WrittenBytes) / (appendCount * float64(scenario.Workloads[0].RecordBytes*scenario.ReplicaCount)),
		PeakUncompactedBytes: e.peakUncompactedBytes,
		CPUMicrosPerAppend:   float64(total.NodeCPUTime.Microseconds()) / appendCount,
		LabMicrosPerAppend:   float64(total.LabCPUTime.Microseconds()) / appendCount,
	}
	var hostExcess, maxHostExcess float64
	for _, usage := range r.Nodes {
		r.Cost.PeakRSSBytes = max(r.Cost.PeakRSSBytes, usage.PeakRSSBytes)
		r.Cost.PeakInflightBytes = max(r.Cost.PeakInflightBytes, e.peakInflightBytes[usage.Node])
		hostExcess, maxHostExcess = max(hostExcess, usage.HostExcessSeconds), max(maxHostExcess, usage.MaxHostExcessSeconds)
	}
	// 1% of the time is what moves a p99.
	if seconds := r.Load.Duration.Seconds(); hostExcess > 0.01*seconds || maxHostExcess > loadgen.LatencyTarget.Seconds()/2 {
		r.Warnings = append(r.Warnings, fmt.Sprintf(
			"the host was slower than the emulated disk: by %.2f s in %.0f s on one node, and by up to %.0f ms for one operation",
			hostExcess, seconds, 1000*maxHostExcess))
	}
	r.HostBusyShares = e.hostBusyShares
	var busyCount, loadedCount int
	for index, window := range r.Load.Series[0].Windows[:min(len(r.Load.Series[0].Windows), len(r.HostBusyShares))] {
		if window.ScheduledCount > 0 {
			loadedCount++
			if r.HostBusyShares[index] > maxHostBusyShare {
				busyCount++
			}
		}
	}
	if busyCount > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the host's cores were more than %.0f%% busy in %d of %d windows, so latency includes waiting for them",
			100*maxHostBusyShare, busyCount, loadedCount))
	}
	compressionRatio, err := scenario.Workloads[0].GetCompressionRatio()
	if err != nil {
		return err
	}
	for _, recovery := range r.Recoveries {
		recovery.summarize(scenario, r.Load, compressionRatio, e.options.KernelBinary == "")
	}
	return nil
}

func (r *Report) write(directory string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "report.json"), encoded, 0o600),
		os.WriteFile(filepath.Join(directory, "report.txt"), []byte(r.FormatTimeline()+"\n"+r.FormatSummary()), 0o600),
		os.WriteFile(filepath.Join(directory, "plot.svg"), []byte(r.drawPlot(0)), 0o600))
}
