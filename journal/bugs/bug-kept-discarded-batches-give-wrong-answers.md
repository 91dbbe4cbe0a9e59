# A recovery that kept discarded batches gave wrong answers

**Found by:** a model that had not written the code, testing recoveries. The fourth case was found while fixing the others.
Commit 0840a58e, an attempt at [this loss](bug-recovery-gives-up-crashed-leaders-last-append.md), caused all four. No release has it.

**Symptoms and causes,** each on real processes:

1. A sole survivor kept a record, and wrote its retry again. A later election confirmed the source's own discarded batch, but only donors supplied the named appends of such batches.
   A second tester saw duplicates in 22 of 25 trials with random WAL damage.
2. With a source on 0.3.0, a deposed leader's unacknowledged record replaced an acknowledged one, and the plan named no risk there. That release reports no skipped entries,
   so the term before its lost election seemed to reach the end of its log, and confirmed the record.
3. With the source and the coordinator on 0.3.0, the plan gave up a record, and its retry was acknowledged as a duplicate. The donor shared the named append whether or not the plan took the batch.
4. The same happened with only the coordinator on 0.3.0, once that node led the group. That release does not check a retry against lost offsets.

**Failed attempt:** The plan skipped the source's own discarded batches, and a history of 0.3.0 confirmed none. The first three cases then passed, and the record of the original loss was still kept.
The fourth case failed on that build: a donor cannot tell which batches the recovered log has. That takes another field in the source's request, which was not built.

**Fix:** The commit is reverted. In all four cases the plan gives up the offset, and no retry is lost or duplicated.

**Cost:** The original loss, which the plan names, is open again.

**Tests:** `TestSourceFillsNoGapWithItsOwnDiscardedBatch` (1), `TestSourceOfAnOlderReleaseTakesNoDiscardedBatchOfADeposedLeader` (2). Cases 3 and 4 were rerun only on real processes.
