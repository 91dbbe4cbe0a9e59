package server

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"gopkg.in/natefinch/lumberjack.v2"

	"pacelog/internal/audit"
	"pacelog/internal/logqueue"
)

// The audit log's file and its predecessors take at most 320 MiB.
const (
	auditFileMebibytes     = 64
	previousAuditFileCount = 4
)

// pendingChangesFile, in the data directory, holds the changes whose audit events are not written yet.
const pendingChangesFile = "audit-pending"

func (s *server) trackChanges(afterWrite func(func())) {
	if err := s.auditLog.TrackChanges(filepath.Join(s.config.DataDirectory, pendingChangesFile), afterWrite); err != nil {
		s.dependencies.Logger.Warn("the audit log may lack the changes that ran when this node last stopped", "error", err)
	}
}

// openAuditLog sets s.auditLog. Without a file, the events go to the node's log.
func (s *server) openAuditLog() (closeLog func(), _ error) {
	if s.config.AuditLogPath == "" {
		s.auditLog = audit.New(s.dependencies.Logger.Handler())
		s.trackChanges(s.dependencies.NotifyAfterLogLines)
		return s.auditLog.Flush, nil
	}
	file := &lumberjack.Logger{Filename: s.config.AuditLogPath, MaxSize: auditFileMebibytes, MaxBackups: previousAuditFileCount}
	if _, err := file.Write(nil); err != nil { // this opens the file
		return nil, fmt.Errorf("--audit-log %s: %w", s.config.AuditLogPath, err)
	}
	queue := logqueue.New(file, func(lineCount int64) { s.auditLog.ReportDrops(lineCount) })
	s.auditLog = audit.New(slog.NewJSONHandler(queue, nil).WithAttrs([]slog.Attr{slog.Int("node", int(s.config.NodeID))}))
	s.trackChanges(queue.NotifyAfterQueuedLines)
	s.dependencies.Collectors = append(slices.Clip(s.dependencies.Collectors), prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "pacelog_audit_dropped_events_total", Help: "Audit events that were lost because the file of audit-log was blocked or could not be written.",
	}, func() float64 { return float64(queue.GetDroppedCount()) }))
	return func() {
		s.auditLog.Flush()
		queue.PrepareForExit() // closing the file could block on a stalled disk, and the process exits next
	}, nil
}
