# The full-disk guard took a drained leader for a full one

**Found by:** a model that had not written the code, testing [the guard](bug-full-disk-guard-blocks-safe-moves.md).

**Symptom:** Of four nodes, two are full, one is drained and the fourth is decommissioned. All 12 empty groups then refuse appends, against
6 without the drain. Groups with records were unaffected.

**Cause:** If the followers alone are no quorum, `losesQuorumWithSpace` infers the leader's disk state from its election priority. It
concludes that the group already refuses appends, and allows the step.

**Fix:** A node whose disk is full or failing has its own `FailedDiskPriority`, which campaigns like `LowPriority`. The guard counts a leader that is only
drained, overloaded or in its election backoff as having space. In the case above, only the 6 groups that already had two full disks refuse appends.

**Cost:** Such a move waits until a disk has space, as it does under any other leader.

**Test:** `TestDrainedLeaderKeepsAQuorumWithDiskSpace`. `TestFullDiskBlocksOnlyStepsThatWouldStopAppends` no longer exempts a drained leader.
