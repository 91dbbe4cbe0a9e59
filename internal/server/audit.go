package server

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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

func (s *server) trackChanges(destination audit.Destination) {
	if err := s.auditLog.TrackChanges(s.directories.files, filepath.Join(s.config.DataDirectory, pendingChangesFile), destination); err != nil {
		s.dependencies.Logger.Warn("the audit log may lack the changes that ran when this node last stopped", "error", err)
	}
}

// openAuditLog sets s.auditLog. Without a file, the events go to the node's log.
func (s *server) openAuditLog() (closeLog func(), _ error) {
	if s.config.AuditLogPath == "" {
		s.auditLog = audit.New(s.dependencies.Logger.Handler())
		s.trackChanges(audit.Destination{NotifyAfterWrite: s.dependencies.NotifyAfterLogLines, Sync: s.dependencies.SyncLog})
		return func() {
			s.auditLog.Flush()
			s.auditLog.AwaitSlotReleases()
		}, nil
	}
	file := &lumberjack.Logger{Filename: s.config.AuditLogPath, MaxSize: auditFileMebibytes, MaxBackups: previousAuditFileCount}
	if _, err := file.Write(nil); err != nil { // this opens the file
		return nil, fmt.Errorf("--audit-log %s: %w", s.config.AuditLogPath, err)
	}
	queue := logqueue.New(file, func(lineCount int64) { s.auditLog.ReportDrops(lineCount) })
	s.auditLog = audit.New(slog.NewJSONHandler(queue, nil).WithAttrs([]slog.Attr{slog.Int("node", int(s.config.NodeID))}))
	s.trackChanges(audit.Destination{NotifyAfterWrite: queue.NotifyAfterQueuedLines, Sync: func() error { return syncAuditFiles(file.Filename) }})
	s.dependencies.Collectors = append(slices.Clip(s.dependencies.Collectors), prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "pacelog_audit_dropped_events_total", Help: "Audit events that were lost because the file of audit-log was blocked or could not be written.",
	}, func() float64 { return float64(queue.GetDroppedCount()) }))
	return func() {
		s.auditLog.Flush()
		queue.PrepareForExit() // closing the file could block on a stalled disk, and the process exits next
		s.auditLog.AwaitSlotReleases()
	}, nil
}

// syncAuditFiles includes the predecessors of path, because a rotation may have followed the last write.
func syncAuditFiles(path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil // the reader of a pipe or device is responsible for what it has taken
	}
	directory, extension := filepath.Dir(path), filepath.Ext(path)
	syncErr := syncPath(path)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); entry.Type().IsRegular() && strings.HasSuffix(name, extension) &&
			strings.HasPrefix(name, strings.TrimSuffix(filepath.Base(path), extension)+"-") {
			syncErr = errors.Join(syncErr, syncPath(filepath.Join(directory, name)))
		}
	}
	return errors.Join(syncErr, err, syncPath(directory))
}

// syncPath ignores a file that a rotation has just renamed or removed, and one that is not this user's or cannot be synced.
func syncPath(path string) error {
	file, err := os.Open(path)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
