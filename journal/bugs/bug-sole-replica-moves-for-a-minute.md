# A moving sole replica depends on two nodes for a minute

**Found by** a model that had not written the code, checking clients' histories under broken links. Release 0.3.0 has it too.

**Symptom.** A topic shrank to one replica just after a leader change. Four of six groups kept two voters for over 45 s. When the link between
two of those voters broke, their groups had no leader, although all nodes ran. No record was lost.

**Cause.** The joint membership begins as soon as the new replica is in step (`raft/reconfigure.go`). It ends only after a handover, which waits
until the previous leader change is a minute old (`leadership/stepdown.go`). The dependence on both nodes is inherent, but its duration is not.

**Fix.** The joint step waits until 2 s before the leader may move, with the new replica as a learner. It does not wait if the leader's node has failed or stops, if it also
replaces an impaired voter, or if it adds to the number of voters. The same applies to a move that removes the leader of three replicas.

**Rejected.** Waiting for the whole minute: a drain or the balancer could then use the next leader change for another outgoing voter.

**Cost.** A sole leader that crashes in that minute has a learner beside it, not a second voter. The group needs the crashed node in both cases.

**Tests.** `TestMovingSoleReplicaLeavesItsJointMembershipPromptly`, `TestMoveThatRemovesANewLeaderStaysOutOfAJointMembershipUntilItsHandover`. Two older tests need a
lasting joint membership, and now enter it directly, as a leader of 0.5.0 does: `TestLearnerJoinsWhileARemovedLeaderWaits`, `TestMoveThatOvertakesAnotherWaitsForOneTransfer`.
