package appends

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"pacelog/internal/appendhealth"
	"pacelog/internal/ids"
	"pacelog/internal/node/attachment"
	"pacelog/internal/node/group"
	"pacelog/internal/node/nodeerr"
	"pacelog/internal/raft"
	"pacelog/internal/replica"
)

// stallSampleInterval is how often the led groups are checked, and how long an append waits before it is stalled.
const stallSampleInterval = time.Second

// CauseSequenceGap is the cause of the failures of producers that wait for an earlier batch of their own.
const CauseSequenceGap = "sequence_gap"

var errCommitStalled = errors.New("entries have not committed within " + stallSampleInterval.String())

var errOutOfOrder = errors.New("a batch arrived before an earlier one of its producer")

var errShortTimeout = errors.New("an append timed out, and its client's timeout is below " + stallSampleInterval.String())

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
	{appendhealth.Cause{Name: "overloaded"}, []error{nodeerr.ErrOverloaded}},
	{appendhealth.Cause{Name: CauseSequenceGap}, []error{replica.ErrSequenceGap}},
	{appendhealth.Cause{Name: "old_retry", IsClientError: true}, []error{replica.ErrSearchUnfinished}},
	{appendhealth.Cause{Name: "producer_state"}, []error{
		replica.ErrProducerUnavailable, replica.ErrProducerLoading, replica.ErrProducerMemory,
		nodeerr.ErrCoordinatorUnavailable, replica.ErrTooManyTransactions,
	}},
	{appendhealth.Cause{Name: "disk_full"}, []error{nodeerr.ErrDiskFull}},
	{appendhealth.Cause{Name: "not_committing"}, []error{errCommitStalled}},
	{appendhealth.Cause{Name: "timed_out"}, []error{nodeerr.ErrOutcomeUnknown}},
	{appendhealth.Cause{Name: "short_timeout", IsClientError: true}, []error{errShortTimeout}},
	{appendhealth.Cause{Name: "not_leading"}, []error{nodeerr.ErrNotLeader}},
	{appendhealth.Cause{Name: "producer_error", IsClientError: true}, []error{
		replica.ErrFencedEpoch, replica.ErrSequenceConflict, replica.ErrSequenceTooOld, replica.ErrProducerOwner,
		replica.ErrStaleGroupCount, replica.ErrSequenceReused, errOutOfOrder,
		nodeerr.ErrTransactionState, nodeerr.ErrUnknownTransactionalID,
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
func (s *Service) RecordFrontEndFailure(err error) {
	s.Loop.Post(func() {
		s.appendMonitor.Record(s.Now(), appendhealth.Event{Cause: frontEndCause, Err: err})
	})
}

// getReportedError takes a sequence gap for an outage only if the producer's resend meets it too. A healthy
// group can miss a short timeout, and SampleStalls reports one that does not commit.
func (r *Request) getReportedError(err error) error {
	if errors.Is(err, replica.ErrSequenceGap) && r.Stream != nil && !r.isResend {
		return errOutOfOrder
	}
	if errors.Is(err, nodeerr.ErrOutcomeUnknown) && r.Timeout < stallSampleInterval {
		return errShortTimeout
	}
	return err
}

// recordAppendFailure ignores duplicates and redirections. A group without any leader is reported as such.
func (s *Service) recordAppendFailure(g *group.Group, err error) {
	isRedirection := errors.Is(err, nodeerr.ErrNotLeader) && s.Routes.GetGroupView(g.ID).Leader != s.Config.ID
	if !isRedirection && !errors.Is(err, replica.ErrDuplicate) {
		cause := classifyAppendError(err)
		s.appendMonitor.Record(s.Now(), appendhealth.Event{Cause: cause, Group: g.ID, Err: err})
		// Every replica has the same producers, and would refuse the same sequences.
		if !cause.IsClientError && cause != otherCause && cause.Name != CauseSequenceGap {
			failureKey.Get(g.Attachments).expiry = s.Now() + failureMemory
		}
	}
}

// failureMemory covers the backoff of a client between two attempts.
const failureMemory = 3 * time.Second

type recentFailure struct{ expiry time.Duration }

var failureKey = attachment.Register[recentFailure](&group.Registry)

// IsFailing reports that an append to g has recently been refused, stalled or not committed, through no client's fault.
func (s *Service) IsFailing(g *group.Group) bool {
	return s.Now() < failureKey.Get(g.Attachments).expiry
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

// SampleStalls records the groups in which an append has waited since the previous sample. It needs no client, so
// a group stays reported after its clients have given up.
func (s *Service) SampleStalls() {
	m, now := &s.appendMonitor, s.Now()
	if now-m.sampleTime < stallSampleInterval {
		return
	}
	m.Expire(now)
	previousTime, previousIndexes := m.sampleTime, m.lastIndexes
	m.sampleTime, m.lastIndexes = now, map[ids.Group]uint64{}
	for _, g := range s.Groups.ListActiveGroups() {
		commitIndex := g.GetCommitIndex()
		if lastIndex := g.GetLastIndex(); lastIndex > commitIndex {
			m.lastIndexes[g.ID] = lastIndex
		}
		// A leader that cannot commit may step down and be elected again between two samples.
		switch hasLed := g.LedTerm != 0 || g.StepDownTime > previousTime; {
		case !hasLed:
		case previousIndexes[g.ID] > commitIndex:
			s.recordAppendFailure(g, errCommitStalled)
		case s.getLongestWait(g) > stallSampleInterval:
			s.recordAppendFailure(g, nodeerr.ErrOverloaded)
		}
	}
}

// describeAppendFailure adds to an error what the group's present state says about its cause.
func (s *Service) describeAppendFailure(event appendhealth.Event) string {
	var details []string
	switch g := s.Groups.FindGroup(event.Group); {
	case g == nil:
	case g.GetLeaderTerm() == 0:
		details = []string{"it has stepped down since"}
	case errors.Is(event.Err, nodeerr.ErrOverloaded):
		details = append(s.describeLeaderLimits(g), s.describeLaggingVoters(g)...)
	case errors.Is(event.Err, errCommitStalled), errors.Is(event.Err, nodeerr.ErrOutcomeUnknown),
		errors.Is(event.Err, nodeerr.ErrDiskFull):
		details = s.describeLaggingVoters(g)
	}
	return strings.Join(append([]string{event.Err.Error()}, details...), "; ")
}

func (s *Service) describeLeaderLimits(g *group.Group) []string {
	switch {
	case s.Compactor.GetCompactionDebt(g) >= 1:
		return []string{fmt.Sprintf("compaction is behind: %d bytes are uncompacted, and compaction.retain.bytes is %d",
			g.GetCoverage().UncompactedBytes, g.Config.CompactionRetainBytes)}
	case !s.WAL.CanSaveEntries():
		return []string{"its WAL takes no more entries"}
	default:
		return []string{"it has " + s.Health.GetHealth().String()}
	}
}

// describeLaggingVoters names the voters that a commit waits for, the leader included.
func (s *Service) describeLaggingVoters(g *group.Group) (details []string) {
	if s.Health.GetDiskProblem() != "" {
		details = append(details, fmt.Sprintf("on node %d, %s", s.Config.ID, s.Health.GetDiskProblem()))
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
		case s.appendMonitor.lastIndexes[g.ID] > max(progress.MatchIndex, g.GetCommitIndex()):
			condition = "answers heartbeats but does not acknowledge entries (check its link and disk)"
		}
		if condition != "" {
			details = append(details, fmt.Sprintf("node %d %s", progress.Member.Node, condition))
		}
	})
	return details
}

// ListAppendFailures returns the causes for which appends were recently refused, stalled or not committed.
func (s *Service) ListAppendFailures() []appendhealth.Failure {
	return s.appendMonitor.ListFailures(s.Now(), s.describeAppendFailure)
}
