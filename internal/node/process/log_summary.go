package process

import (
	"fmt"
	"slices"
	"time"

	"pacelog/internal/ids"
)

// maxLoggedGroups is how many group IDs one log line lists.
const maxLoggedGroups = 12

// LogSummary merges the events of many groups into one line per kind, twice a second.
type LogSummary struct{ lines []summaryLine }

type summaryLine struct {
	message, reason string
	count           int
	groups          []ids.Group
}

func (s *LogSummary) AddEvent(message, reason string, group ids.Group) {
	i := slices.IndexFunc(s.lines, func(line summaryLine) bool {
		return line.message == message && line.reason == reason
	})
	if i < 0 {
		i, s.lines = len(s.lines), append(s.lines, summaryLine{message: message, reason: reason})
	}
	s.lines[i].count++
	if s.lines[i].count <= maxLoggedGroups {
		s.lines[i].groups = append(s.lines[i].groups, group)
	}
}

// TickLog writes the summary if it is due.
func (c *Context) TickLog(health fmt.Stringer) {
	if !c.IsDue(500*time.Millisecond, 0) {
		return
	}
	for _, line := range c.LogSummary.lines {
		c.Logger.Info(line.message, "reason", line.reason, "group_count", line.count, "first_groups", line.groups,
			"health", health.String())
	}
	c.LogSummary.lines = nil
}
