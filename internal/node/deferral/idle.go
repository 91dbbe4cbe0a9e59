package deferral

import (
	"time"

	"pacelog/internal/node/group"
	"pacelog/internal/raft"
)

// GetIdleDeadline implements activity.Component. A replica stays active while it needs retained files, so that no survey misses it.
func (m *Manager) GetIdleDeadline(g *group.Group) time.Duration {
	if references := &g.GetCoverage().References; references.RawBytes > 0 || len(references.Files) > 0 {
		return 0
	}
	return raft.NoDeadline
}

// listSurveyedGroups includes the idle replicas while files are retained, because each has a deadline for erasing its values.
func (m *Manager) listSurveyedGroups() []*group.Group {
	if m.WAL.IsRetaining() || m.survey.referencedBytes > 0 {
		return m.Groups.ListGroups()
	}
	return m.Groups.ListActiveGroups()
}
