# An allowed compaction point inside a batch stopped a replica's compaction

**Found by** a model that had not written the code, testing the fixes for compaction. No release had the bug.

**Symptom.** A replica missed a compaction, which a change of the policy then cancelled. After `topic compact --retain`, each of its passes failed
with "the compaction point is inside the batch".

**Cause.** The [allowed point](bug-cancelled-compaction-resumes.md) can lie in a range that the leader has compacted. Compaction divides a compressed
batch that would grow, so the leader's searches by size and by age can return an offset that is no batch boundary on another replica.

**Fix.** A pass toward a point below the committed one may end inside a batch. Stores already clip batches at the bounds of blocks and extents,
because backfill joins differently divided ranges. For the committed point, the check remains.

**Rejected.** Raising such a point to the committed one removes records that the settings protect. Not proposing it breaks `max.compaction.lag.ms`
on the replica that is behind. Both need to know where the leader has divided batches, and an interrupted pass does so above its recorded progress.

**Cost.** Consumers of that replica receive the batch in two parts.

**Tests.** `TestPassReachesAnAllowedPointInsideABatch`, `TestCompactionPointsInsideBatches`.
