package replica

import (
	"time"

	"pacelog/internal/ids"
	"pacelog/internal/quiescence"
	"pacelog/internal/raft"
	"pacelog/internal/wire"
)

// This file is all of raft.Group that the host may use; each method is documented there. Proposals, bases, the WAL
// bypass and the replica's status have ordering rules, so the host reaches them only through other methods of Replica.

// Queries.

func (r *Replica) GetSelf() raft.Member { return r.consensus.GetSelf() }

func (r *Replica) IsVoter() bool { return r.consensus.IsVoter() }

func (r *Replica) GetRole() raft.Role { return r.consensus.GetRole() }

func (r *Replica) GetTerm() uint64 { return r.consensus.GetTerm() }

func (r *Replica) GetLeader() ids.Node { return r.consensus.GetLeader() }

func (r *Replica) HasHadLeader() bool { return r.consensus.HasHadLeader() }

func (r *Replica) GetLeaderAge() time.Duration { return r.consensus.GetLeaderAge() }

func (r *Replica) GetElectionCause() raft.Cause { return r.consensus.GetElectionCause() }

func (r *Replica) IsEstablishedLeader() bool { return r.consensus.IsEstablishedLeader() }

func (r *Replica) CanPropose() bool { return r.consensus.CanPropose() }

func (r *Replica) GetMembership() *raft.Membership { return r.consensus.GetMembership() }

func (r *Replica) GetCommittedMembership() *raft.Membership {
	return r.consensus.GetCommittedMembership()
}

func (r *Replica) GetCommitIndex() uint64 { return r.consensus.GetCommitIndex() }

func (r *Replica) GetLastIndex() uint64 { return r.consensus.GetLastIndex() }

func (r *Replica) GetLastTerm() uint64 { return r.consensus.GetLastTerm() }

func (r *Replica) GetLogEnd() raft.LogEnd { return r.consensus.GetLogEnd() }

func (r *Replica) GetTermAt(index uint64) uint64 { return r.consensus.GetTermAt(index) }

func (r *Replica) GetTermStarts() raft.TermStarts { return r.consensus.GetTermStarts() }

func (r *Replica) GetUncommittedEntries() []raft.Entry {
	return r.consensus.GetUncommittedEntries()
}

func (r *Replica) GetUncommittedBytes() int { return r.consensus.GetUncommittedBytes() }

func (r *Replica) GetTailBytes() int { return r.consensus.GetTailBytes() }

func (r *Replica) GetSkippedBytes() int64 { return r.consensus.GetSkippedBytes() }

func (r *Replica) IsComplete() bool { return r.consensus.IsComplete() }

func (r *Replica) IsInStep() bool { return r.consensus.IsInStep() }

func (r *Replica) IsInQuorum() bool { return r.consensus.IsInQuorum() }

func (r *Replica) IsCutOffFromQuorum() bool { return r.consensus.IsCutOffFromQuorum() }

func (r *Replica) IsCommitWaiting() bool { return r.consensus.IsCommitWaiting() }

func (r *Replica) IsOutOfSpace() bool { return r.consensus.IsOutOfSpace() }

func (r *Replica) IsDiskless() bool { return r.consensus.IsDiskless() }

func (r *Replica) IsLogHeldByMajority() bool { return r.consensus.IsLogHeldByMajority() }

func (r *Replica) GetOwnProgress() raft.Progress { return r.consensus.GetOwnProgress() }

func (r *Replica) VisitProgress(visit func(raft.Progress)) { r.consensus.VisitProgress(visit) }

func (r *Replica) ContradictsCommitted(message *raft.Message) bool {
	return r.consensus.ContradictsCommitted(message)
}

// Events: messages, time and the WAL.

func (r *Replica) Step(from ids.Node, message *raft.Message) { r.consensus.Step(from, message) }

func (r *Replica) Tick(maxTailBytes int) { r.consensus.Tick(maxTailBytes) }

func (r *Replica) Flush() { r.consensus.Flush() }

func (r *Replica) HandleSynced(sequence uint64) { r.consensus.HandleSynced(sequence) }

func (r *Replica) WaitForRecord(sequence uint64) { r.consensus.WaitForRecord(sequence) }

func (r *Replica) SaveCommit() bool { return r.consensus.SaveCommit() }

func (r *Replica) Replay(record *wire.Reader) error { return r.consensus.Replay(record) }

// Decisions of a leader.

func (r *Replica) StepDown(cause raft.Cause) { r.consensus.StepDown(cause) }

func (r *Replica) AbstainFromElection() { r.consensus.AbstainFromElection() }

func (r *Replica) CampaignFirst() { r.consensus.CampaignFirst() }

func (r *Replica) PostponeElection(delay time.Duration) { r.consensus.PostponeElection(delay) }

func (r *Replica) Transfer(target raft.ReplicaID, cause raft.Cause, isForced bool) error {
	return r.consensus.Transfer(target, cause, isForced)
}

func (r *Replica) Reconfigure(placements []raft.Placement, getRack raft.RackFunc, time int64) (needsTransfer bool) {
	return r.consensus.Reconfigure(placements, getRack, time)
}

func (r *Replica) ReconfigureWithoutHandover(placements []raft.Placement, getRack raft.RackFunc, time int64) (needsTransfer bool) {
	return r.consensus.ReconfigureWithoutHandover(placements, getRack, time)
}

func (r *Replica) SetDiskless(isDiskless bool) { r.consensus.SetDiskless(isDiskless) }

func (r *Replica) AppendFollowerEpochs(epochs []uint64) []uint64 {
	return r.consensus.AppendFollowerEpochs(epochs)
}

func (r *Replica) RequestRound() (awaitsReply bool) { return r.consensus.RequestRound() }

func (r *Replica) ConfirmRound(startedRound uint64) uint64 {
	return r.consensus.ConfirmRound(startedRound)
}

// Quiescence.

func (r *Replica) GetTickDeadline() time.Duration { return r.consensus.GetTickDeadline() }

func (r *Replica) GetInStepExpiry() time.Duration { return r.consensus.GetInStepExpiry() }

func (r *Replica) UsesLink(link *raft.Link) bool { return r.consensus.UsesLink(link) }

func (r *Replica) EndQuiescence() { r.consensus.EndQuiescence() }

func (r *Replica) IsInQuiescentSet(set *quiescence.Set, mask quiescence.Mask) bool {
	return r.consensus.IsInQuiescentSet(set, mask)
}

func (r *Replica) AddQuiescentDigests(digests *quiescence.Digests, set *quiescence.Set) {
	r.consensus.AddQuiescentDigests(digests, set)
}

// The vote floor.

func (r *Replica) SuspendVoting() { r.consensus.SuspendVoting() }

func (r *Replica) LowerVoteFloor(floor raft.LogEnd) { r.consensus.LowerVoteFloor(floor) }

func (r *Replica) IsIsolated() bool { return r.consensus.IsIsolated() }

func (r *Replica) HasVoteFloor() bool { return r.consensus.HasVoteFloor() }

func (r *Replica) AbstainThrough(term uint64) { r.consensus.AbstainThrough(term) }

func (r *Replica) SetPreviousTerm(term uint64) { r.consensus.SetPreviousTerm(term) }

// SetOutdatedTerm is raft.Group.SetOutdatedTerm.
func (r *Replica) SetOutdatedTerm(term uint64) { r.consensus.SetOutdatedTerm(term) }
