# A recovered sole replica moved onto an empty directory

**Found by** a model that had not written the code, testing the operator's tools.

**How it showed.** Node 3 was down, and `group recover` restarted its partition with one replica on node 1, which acknowledged an append. Node 3 then started once on an empty directory, and within 10 s the only replica had moved there.
When its volume returned, the partition had no leader.

**Cause.** A recovery left the placement at the lost node, and a leader moves toward its placement. The rule that [a new disk gets no sole replica for a day](bug-bare-mount-point-hides-acknowledged-appends.md) held only for new topics and balancing.

**Fix.** The rule now holds wherever a sole replica's node is chosen.

- The record of a recovery places the group on its source, and drops an assignment to another node.
- A recovery without any copy starts on a node without a new disk, if one answers.
- A pending move is redirected or cancelled once its receiver is down or rebuilt. Waiting for the rebuild alone would race with the leader, which adds the empty node before the controller's next step.
- A decommission, and a reduction to one replica, prefer the other nodes.

**Cost.** After a real replacement, a partition that is recovered empty starts on another node. A move of a sole replica starts again if its receiver restarts. One optional JSON member in a peer's answer, which release 0.5.0 ignores.

**Limits.** An operator's assignment is followed, also to a new disk. A receiver that returns empty before the controller has seen it down can still complete a pending move.

**Tests.** `TestRecoveredSoleReplicaIsPlacedOnItsSource`, `TestPendingMoveOfASoleReplicaEndsIfItsReceiverIsDownOrRebuilt`, `TestDecommissionMovesASoleReplicaToANewDiskOnlyIfNoOtherNodeCanTakeIt`,
`TestSoleReplicaRestartsEmptyOnANewDiskOnlyIfNoOtherNodeAnswers`.
