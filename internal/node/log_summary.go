package node

import (
	"slices"
	"time"

	"pacelog/internal/ids"
)

// maxLoggedGroups is how many group IDs one log line lists.
const maxLoggedGroups = 12

// logSummary merges the events of many groups into one line per kind, twice a second.
type logSummary struct{ lines []summaryLine }

type summaryLine struct {
	message, reason string
	count           int
	groups          []ids.Group
}

func (s *logSummary) add(message, reason string, group ids.Group) {
	i := slices.IndexFunc(s.lines, func(line summaryLine) bool { return line.message == message && line.reason == reason })
	if i < 0 {
		i, s.lines = len(s.lines), append(s.lines, summaryLine{message: message, reason: reason})
	}
	if s.lines[i].count++; s.lines[i].count <= maxLoggedGroups {
		s.lines[i].groups = append(s.lines[i].groups, group)
	}
}

func (n *Node) tickLog() {
	if !n.isDue(500*time.Millisecond, 0) {
		return
	}
	for _, line := range n.logSummary.lines {
		n.logger.Info(line.message, "reason", line.reason, "group_count", line.count, "first_groups", line.groups, "health", n.leading.health.String())
	}
	n.logSummary.lines = nil
}
