# The full-disk guard blocked the moves that end an outage

**Found by:** a model that had not written the code, testing [the guard](bug-lower-replica-count-keeps-full-disks.md). No release has the bug.

**Symptom:** With one of three disks full, decommissioning the other two nodes moved no replica. With two full, `topic alter --replicas 5` left 6 of 9 groups refusing appends.

**Cause:** The guard always counted the leader in the present quorum, but in the next one only at normal election priority. With a full or drained leader, the outgoing side of every joint membership failed, whatever the new voters were.

**Failed attempt:** Judging the leader by its priority in both quorums. That still took a drained leader for a full one, and blocked safe steps.

**Fix:** Both quorums use one predicate. A leader counts as full if it is diskless, or if its priority is low and its followers alone are no quorum.

**Cost:** In that last case the guard blocked nothing, also if the leader was only drained or overloaded, until [a later fix](bug-full-disk-guard-misses-drained-leader.md).

**Test:** `TestFullDiskBlocksOnlyStepsThatWouldStopAppends` covers every present membership, next membership and set of full disks of six nodes, with and without a drained leader.
