package lab

import (
	"context"
	"fmt"

	"pacelog/internal/loadgen"
	"pacelog/internal/retry"
)

// minCongestionSeconds leaves single stalls out of the report.
const minCongestionSeconds = 1

// progressSample is the state of all workloads at one time.
type progressSample struct {
	seconds float64
	loadgen.Progress
}

// Congestion is a period in which the clients held more than the cluster acknowledged in the next sampleInterval.
type Congestion struct {
	StartSeconds     float64 `json:"start_seconds"`
	EndSeconds       float64 `json:"end_seconds"`
	PeakPendingBytes int64   `json:"peak_pending_bytes"`
	// GoodputBytesPerSecond counts acknowledged values.
	GoodputBytesPerSecond float64 `json:"goodput_bytes_per_second"`
	// DiskShare is the goodput of all replicas over the bandwidth of all disks, or 0 if that is unlimited.
	DiskShare float64 `json:"disk_share"`
	// IdealWaitSeconds is the longest wait in one first-in first-out queue at that goodput. No order has a shorter one.
	IdealWaitSeconds float64 `json:"ideal_wait_seconds"`
}

func (c Congestion) format() string {
	return fmt.Sprintf("clients backlogged from %.1f to %.1f s: peak %s, goodput %.1f MB/s (%.0f%% of the disks), ideal longest wait %.1f s",
		c.StartSeconds, c.EndSeconds, formatBytes(c.PeakPendingBytes), c.GoodputBytesPerSecond/1e6, 100*c.DiskShare,
		c.IdealWaitSeconds)
}

func (e *experiment) monitorProgress(ctx context.Context) {
	for retry.Sleep(ctx, sampleInterval) {
		e.progress = append(e.progress, progressSample{e.runner.GetElapsed().Seconds(), e.runner.GetProgress()})
	}
}

// findCongestions takes the goodput at which each disk would write every byte of its replicas once.
func findCongestions(samples []progressSample, maxBytesPerSecond float64) (congestions []Congestion) {
	isBacklogged := func(index int) bool {
		return index+1 < len(samples) &&
			samples[index].PendingBytes > samples[index+1].AcknowledgedBytes-samples[index].AcknowledgedBytes
	}
	for index := 0; index < len(samples); index++ {
		first := samples[index]
		c := Congestion{StartSeconds: first.seconds}
		for ; isBacklogged(index); index++ {
			c.PeakPendingBytes = max(c.PeakPendingBytes, samples[index].PendingBytes)
		}
		c.EndSeconds = samples[index].seconds
		acknowledgedBytes := samples[index].AcknowledgedBytes - first.AcknowledgedBytes
		if c.EndSeconds-c.StartSeconds < minCongestionSeconds || acknowledgedBytes == 0 {
			continue
		}
		c.GoodputBytesPerSecond = float64(acknowledgedBytes) / (c.EndSeconds - c.StartSeconds)
		c.IdealWaitSeconds = float64(c.PeakPendingBytes) / c.GoodputBytesPerSecond
		if maxBytesPerSecond > 0 {
			c.DiskShare = c.GoodputBytesPerSecond / maxBytesPerSecond
		}
		congestions = append(congestions, c)
	}
	return congestions
}
