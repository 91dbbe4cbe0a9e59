package node

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/ids"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// stallSampleInterval is how often the led groups are checked, and how long an append waits before it is stalled.
const stallSampleInterval = time.Second

var errCommitStalled = errors.New("entries have not committed within " + stallSampleInterval.String())

// CauseSequenceGap is the cause of the failures of producers that wait for an earlier batch of their own.
const CauseSequenceGap = "sequence_gap"

var frontEndCause, otherCause = appendhealth.Cause{Name: "front_end"}, appendhealth.Cause{Name: "other"}

// ListAppendFailureCauses returns every value of appendhealth.Failure.Cause.
func ListAppendFailureCauses() []string {
	names := []string{frontEndCause.Name, otherCause.Name}
	for _, candidate := range appendCauses {
		names = append(names, candidate.cause.Name)
	}
	return names
}

// appendCauses names the errors of appends. An error that is not listed is reported as "other".
var appendCauses = []struct {
	cause appendhealth.Cause
	errs  []error
}{
	{appendhealth.Cause{Name: "overloaded"}, []error{ErrOverloaded}},
	{appendhealth.Cause{Name: CauseSequenceGap}, []error{replica.ErrSequenceGap}},
	{appendhealth.Cause{Name: "producer_state"}, []error{
		replica.ErrProducerUnavailable, replica.ErrProducerLoading, replica.ErrProducerMemory,
	}},
	{appendhealth.Cause{Name: "disk_full"}, []error{ErrDiskFull}},
	{appendhealth.Cause{Name: "not_committing"}, []error{errCommitStalled}},
	{appendhealth.Cause{Name: "timed_out"}, []error{ErrOutcomeUnknown}},
	{appendhealth.Cause{Name: "not_leading"}, []error{ErrNotLeader}},
	{appendhealth.Cause{Name: "producer_error", IsClientError: true}, []error{
		replica.ErrFencedEpoch, replica.ErrSequenceConflict, replica.ErrSequenceTooOld, replica.ErrProducerOwner,
		replica.ErrStaleGroupCount, replica.ErrSequenceReused,
	}},
}

// appendMonitor sees the outcome of every append, and samples the appends that have none yet.
type appendMonitor struct {
	appendhealth.Tracker
	sampleTime time.Duration
	// lastIndexes holds the replicas that had uncommitted entries at sampleTime.
	lastIndexes map[ids.Group]uint64
}

// RecordFrontEndFailure reports an append that a front end refuses or delays for lack of a resource, before it
// reaches Append. A front end repeats the call each second while an append waits.
func (n *Node) RecordFrontEndFailure(err error) {
	n.loop.Post(func() {
		n.appendMonitor.Record(n.now(), appendhealth.Event{Cause: frontEndCause, Err: err})
	})
}

// recordAppendFailure ignores duplicates and redirections. A group without any leader is reported as such.
func (g *group) recordAppendFailure(err error) {
	n := g.node
	isRedirection := errors.Is(err, ErrNotLeader) && n.GetGroupView(g.id).Leader != n.config.ID
	if !isRedirection && !errors.Is(err, replica.ErrDuplicate) {
		n.appendMonitor.Record(n.now(), appendhealth.Event{Cause: classifyAppendError(err), Group: g.id, Err: err})
	}
}

func classifyAppendError(err error) appendhealth.Cause {
	for _, candidate := range appendCauses {
		for _, target := range candidate.errs {
			if errors.Is(err, target) {
				return candidate.cause
			}
		}
	}
	return otherCause
}

// sampleStalls records the groups in which an append has waited since the previous sample. It needs no client, so
// a group stays reported after its clients have given up.
func (m *appendMonitor) sampleStalls(now time.Duration, groups []*group) {
	if now-m.sampleTime < stallSampleInterval {
		return
	}
	m.Expire(now)
	previousTime, previousIndexes := m.sampleTime, m.lastIndexes
	m.sampleTime, m.lastIndexes = now, map[ids.Group]uint64{}
	for _, g := range groups {
		commitIndex := g.GetCommitIndex()
		if lastIndex := g.GetLastIndex(); lastIndex > commitIndex {
			m.lastIndexes[g.id] = lastIndex
		}
		// A leader that cannot commit may step down and be elected again between two samples.
		switch hasLed := g.ledTerm != 0 || g.stepDownTime > previousTime; {
		case !hasLed:
		case previousIndexes[g.id] > commitIndex:
			g.recordAppendFailure(errCommitStalled)
		case len(g.heldAppends) > 0 && now-g.heldAppends[0].arrivalTime > stallSampleInterval:
			g.recordAppendFailure(ErrOverloaded)
		}
	}
}

// describeAppendFailure adds to an error what the group's present state says about its cause.
func (n *Node) describeAppendFailure(event appendhealth.Event) string {
	var details []string
	switch g := n.groups[event.Group]; {
	case g == nil:
	case g.getLeaderTerm() == 0:
		details = []string{"it has stepped down since"}
	case errors.Is(event.Err, ErrOverloaded):
		details = append(g.describeLeaderLimits(), g.describeLaggingVoters()...)
	case errors.Is(event.Err, errCommitStalled), errors.Is(event.Err, ErrOutcomeUnknown), errors.Is(event.Err, ErrDiskFull):
		details = g.describeLaggingVoters()
	}
	return strings.Join(append([]string{event.Err.Error()}, details...), "; ")
}

func (g *group) describeLeaderLimits() []string {
	switch n := g.node; {
	case g.getCompactionDebt() >= 1:
		return []string{fmt.Sprintf("compaction is behind: %d bytes are uncompacted, and compaction.retain.bytes is %d",
			g.GetCoverage().UncompactedBytes, g.config.CompactionRetainBytes)}
	case !n.canSaveEntries():
		return []string{"its WAL takes no more entries"}
	default:
		return []string{"it has " + n.leading.health.String()}
	}
}

// describeLaggingVoters names the voters that a commit waits for, the leader included.
func (g *group) describeLaggingVoters() (details []string) {
	n := g.node
	if n.leading.diskProblem != "" {
		details = append(details, fmt.Sprintf("on node %d, %s", n.config.ID, n.leading.diskProblem))
	}
	g.VisitProgress(func(progress raft.Progress) {
		var condition string
		switch link := g.GetLink(progress.Member.Node); {
		case !progress.Member.CanVote():
		case !progress.IsAlive:
			condition = "is unreachable"
		case link.IsDiskFull:
			condition = "has a full disk"
		case link.IsFull:
			condition = "takes no more entries into its WAL"
		case n.appendMonitor.lastIndexes[g.id] > max(progress.MatchIndex, g.GetCommitIndex()):
			condition = "answers heartbeats but does not acknowledge entries (check its link and disk)"
		}
		if condition != "" {
			details = append(details, fmt.Sprintf("node %d %s", progress.Member.Node, condition))
		}
	})
	return details
}
