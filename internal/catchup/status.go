package catchup

import "pacelog/internal/ids"

// Progress describes the backfill of one replica.
type Progress struct {
	Source           ids.Node `json:"source"` // ids.NoNode while queued
	Form             string   `json:"form"`   // "entries" or "snapshot"
	Decision         string   `json:"decision"`
	RemainingBytes   int64    `json:"remaining_bytes"`
	BytesPerSecond   float64  `json:"bytes_per_second"`
	EstimatedSeconds float64  `json:"estimated_seconds"`
}

// Status describes the backfill of the whole node.
type Status struct {
	GroupCount        int     `json:"group_count"`
	RemainingBytes    int64   `json:"remaining_bytes"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
	EstimatedSeconds  float64 `json:"estimated_seconds"`
	InflightBytes     int64   `json:"inflight_bytes"`
	PeakInflightBytes int64   `json:"peak_inflight_bytes"`
	WindowBytes       int64   `json:"window_bytes"`      // the pacer's limit on requested bytes
	SendWindowBytes   int64   `json:"send_window_bytes"` // its limit on sent, unconfirmed bytes
	ReceivedBytes     int64   `json:"received_bytes"`
	SnapshotBytes     int64   `json:"snapshot_bytes"` // the part of ReceivedBytes that was compacted
	SentBytes         int64   `json:"sent_bytes"`
	// As a source: the reads that wait for the disk or run, and the bytes that are read and wait for the send window.
	PendingReadCount  int   `json:"pending_read_count"`
	UnsentBytes       int64 `json:"unsent_bytes"`
	SourceChangeCount int64 `json:"source_change_count"`
}

// GetProgress returns nil if group is not being backfilled.
func (e *Engine) GetProgress(group ids.Group) *Progress {
	b := e.receiver.backfillsByGroup[group]
	if b == nil {
		return nil
	}
	progress := &Progress{Source: ids.NoNode, Form: b.plan.form, Decision: b.plan.decision}
	for part := b; part != nil; part = part.nextPart {
		if progress.RemainingBytes += part.getRemainingBytes(); part.stream != nil {
			progress.BytesPerSecond += part.meter.PerSecond
		}
	}
	if b.stream != nil {
		progress.Source = b.stream.source
		progress.EstimatedSeconds = estimateSeconds(progress.RemainingBytes, progress.BytesPerSecond)
		return progress
	}
	// A queued gap finishes after the gaps that are ahead of it.
	queuedBytes := progress.RemainingBytes + e.receiver.getBytesAhead(b)
	progress.EstimatedSeconds = estimateSeconds(queuedBytes, e.receiver.meter.PerSecond)
	return progress
}

// GetStatus returns the current figures.
func (e *Engine) GetStatus() Status {
	r := e.receiver
	status := r.totals
	status.GroupCount, status.InflightBytes, status.WindowBytes = len(r.backfillsByGroup), r.getInflightBytes(), r.window.getBytes()
	status.SentBytes, status.RemainingBytes = e.sender.sentBytes, r.getRemainingBytes()
	status.SendWindowBytes, status.PendingReadCount = e.sender.window.getBytes(), len(e.sender.pendingReads)
	for _, stream := range e.sender.streams {
		status.UnsentBytes += getEncodedBytes(stream.blocks)
	}
	if status.GroupCount > 0 {
		status.BytesPerSecond = r.meter.PerSecond
		status.EstimatedSeconds = estimateSeconds(status.RemainingBytes, status.BytesPerSecond)
	}
	return status
}

// estimateSeconds returns 0 while the rate is unknown.
func estimateSeconds(bytes int64, bytesPerSecond float64) float64 {
	if bytesPerSecond < 1 {
		return 0
	}
	return float64(bytes) / bytesPerSecond
}
