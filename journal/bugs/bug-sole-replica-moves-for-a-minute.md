# A moving sole replica depends on two nodes for a minute

**Found by** a model that had not written the code, checking clients' histories under broken links. Release 0.3.0 has it too. **Open.**

**Symptom.** A topic shrank to one replica just after a leader change. Four of six groups kept two voters for over 45 s. When the link between
two of those voters broke, their groups had no leader, although all nodes ran. No record was lost.

**Cause.** The joint membership begins as soon as the new replica is in step (`raft/reconfigure.go`). It ends only after a handover, which waits
until the previous leader change is a minute old (`leadership/stepdown.go`). The dependence on both nodes is inherent, but its duration is not.

**Not attempted.** The joint step could wait until the leader may move. But a learner cannot take over, so a sole leader that is drained or whose
disk fails in that minute would have no successor, unless the membership followed every exception to the rule. A mistake there risks the only copy.

**Test.** `TestMovingSoleReplicaLeavesItsJointMembershipPromptly` is an expected failure.
