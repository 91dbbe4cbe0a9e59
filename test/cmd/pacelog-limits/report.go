package main

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"pacelog/internal/localcluster"
)

const tableHeader = "| Limit | Memory | Step | Reached | Build, s | Peak RSS, MiB | p99, ms | Restart, s | p99 in the restart, ms " +
	"| Load: done, failed | Recovery, s | Refusal and faults |\n|---|---|---|---|---|---|---|---|---|---|---|---|\n"

var (
	peakResidentPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)
	crashPattern        = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
)

type result struct {
	buildDuration       time.Duration
	loadP99, restartP99 time.Duration
	restart, recovery   failure
	peakResidentBytes   int // of any node process; 0 without /proc
	crash               error
}

// inspectProcess records the peak memory of the node's process, or that it has exited by itself.
func (s *step) inspectProcess(node *localcluster.Node) {
	if !node.IsRunning() {
		log, _ := os.ReadFile(node.GetLogPath()) // the exit is reported in any case
		s.result.crash = fmt.Errorf("node %d has exited: %s", node.ID, append(crashPattern.Find(log), node.GetLogTail(1)...))
		return
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.GetProcessID()))
	if match := peakResidentPattern.FindSubmatch(status); match != nil {
		kibibytes, _ := strconv.Atoi(string(match[1]))
		s.result.peakResidentBytes = max(s.result.peakResidentBytes, kibibytes<<10)
	}
}

func (s *step) formatRow() string {
	r := &s.result
	var notes []string
	addNote := func(label string, err error) {
		if err != nil {
			notes = append(notes, fmt.Sprintf("%s: %.160s", label, strings.NewReplacer("|", "/", "\n", " ").Replace(err.Error())))
		}
	}
	addNote("**crash**", r.crash)
	if refusal := s.firstRefusal.Load(); refusal != nil {
		addNote("refused in "+formatMillis(refusal.duration)+" ms", refusal.err)
	} else if latest := s.latestError.Load(); latest != nil && s.errorCount.Load() > s.successCount.Load() {
		addNote("load", latest.err)
	}
	addNote("**restart**", r.restart.err)
	addNote("**recovery**", r.recovery.err)
	return fmt.Sprintf("| %s | %s | %g%% | %d of %d | %.1f | %d | %s | %s | %s | %d, %d | %s | %s |",
		s.limit.name, s.memoryLimit, s.percentage, s.reachedAmount.Load(), s.amount, r.buildDuration.Seconds(), r.peakResidentBytes>>20,
		formatMillis(r.loadP99), formatWait(r.restart), formatMillis(r.restartP99), s.successCount.Load(), s.errorCount.Load(),
		formatWait(r.recovery), strings.Join(notes, "; "))
}

func formatMillis(duration time.Duration) string {
	if duration == infiniteLatency {
		return "∞"
	}
	return strconv.FormatInt(duration.Round(time.Millisecond).Milliseconds(), 10)
}

func formatWait(wait failure) string {
	if wait.err != nil {
		return fmt.Sprintf("over %.0f", wait.duration.Seconds())
	}
	return fmt.Sprintf("%.1f", wait.duration.Seconds())
}
