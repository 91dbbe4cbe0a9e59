# The full-disk guard takes a drained leader for a full one

**Status:** open.

**Found by:** a model that had not written the code, testing [the guard](bug-full-disk-guard-blocks-safe-moves.md).

**Symptom:** Of four nodes, two are full, one is drained and the fourth is decommissioned. All 12 empty groups then refuse appends, against
6 without the drain. Groups with records were unaffected.

**Cause:** If the followers alone are no quorum, `losesQuorumWithSpace` infers the leader's disk state from its election priority. It
concludes that the group already refuses appends, and allows the step.

**Possible fix, not attempted:** Report the local disk state through `raft.Host`.

**Test:** `TestDrainedLeaderKeepsAQuorumWithDiskSpace`, an expected failure.
