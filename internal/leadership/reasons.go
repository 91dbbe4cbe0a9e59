package leadership

import "pacelog/internal/raft"

// ListChangeReasons returns every reason for which a node becomes a leader.
func ListChangeReasons() []string {
	return []string{
		raft.ReasonFirstElection, raft.ReasonNoLeader, raft.ReasonLeaderLost, raft.ReasonLostMajority, raft.ReasonHigherTerm,
		ReasonShutdown, ReasonDisk, ReasonStall, ReasonSlowLink, ReasonOverload, ReasonLatency, ReasonFailing, ReasonGap, ReasonDrain,
		ReasonRemoval, ReasonBalance, ReasonOperator, raft.ReasonOutdatedTerm,
	}
}
