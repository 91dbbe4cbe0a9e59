package deferral

import "pacelog/internal/ids"

const (
	// With more sources than this for each receiver, together they have the disk time that a receiver can use.
	maxSourcesPerReceiver = 2.5
	// maxBackfillReferenceFactor times Limits.WALLimitBytes of references may be created for the sake of a backfill.
	maxBackfillReferenceFactor = 8
)

// checkBackfillWaiting reports that a backfill would get the disk time of the flush. That backfill reads none of the
// references, which are newer than its gaps. Compaction and the next backfill do, so a brief queue is no reason.
func (m *Manager) checkBackfillWaiting() bool {
	receiverCount := m.CatchUp.CountWaitingReceivers()
	if receiverCount == 0 || m.survey.referencedBytes >= maxBackfillReferenceFactor*m.Limits.WALLimitBytes {
		return false
	}
	members := map[ids.Node]bool{}
	for _, g := range m.Groups.ListGroups() {
		if g.ID != ids.MetadataGroup {
			for _, member := range g.GetMembership().Members {
				members[member.Node] = true
			}
		}
	}
	return float64(len(members)-receiverCount) <= maxSourcesPerReceiver*float64(receiverCount)
}
