# A lower replica count kept the full disks, and stopped appends

**Found by:** a model that had not written the code, testing the operator's procedures.

**Symptom:** With two of five disks full, `topic alter --replicas 3` left 7 of 20 groups refusing every append until space was freed. `--replicas 5` did not help.

**Cause:** The controller chose the remaining replicas without regard to their state. The leader entered the joint membership because the new majority was alive, and could not leave it, because a full disk cannot backfill.

**Fix:** The controller keeps the replicas that have disk space and are in step, and balances no replica counts toward a full disk. A leader that has a quorum with disk space enters no membership that would need a full voter.

**Cost:** A group whose placement has a full majority keeps its voters, and counts as moving, until space is freed or the count is raised again.

**Test:** `TestLowerReplicaCountKeepsTheReplicasThatAreInStep`, `TestLowerReplicaCountDropsTheReplicasOfFailedNodes`, `TestRebalancingMovesNoReplicaToAFailedNode`, `TestMembershipChangeKeepsAQuorumWithDiskSpace`.
