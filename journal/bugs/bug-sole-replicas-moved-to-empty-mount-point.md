# Balancing moved sole replicas onto an empty mount point

**Symptom.** Two of four nodes ran for 8 s without their volumes, while a new topic had left the replica counts uneven. Balancing moved the only replicas of four
single-replica groups from healthy nodes to those two, and the sources deleted theirs. Once the volumes were mounted, those groups had no replica: their records were hidden below the mounts.

**Cause.** Balancing asked whether a receiver is alive, has room and has a working disk. It ignored that the receiver's own single-replica groups had no leader, which shows that its disk is missing.

**Fix.** Balancing by count and by bytes share one predicate for receivers, which excludes such a node. Repairs still use it, because a disk that is lost for good must not block them.
`TestBalancingMovesNoReplicaToANodeThatLacksItsSoleReplica` fails without it.

**Limit.** A node that held no sole replica looked like one with a replaced disk, and received moves. [A later fix](bug-bare-mount-point-hides-acknowledged-appends.md) covers it.
