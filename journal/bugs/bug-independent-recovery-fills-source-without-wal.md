# An independent recovery fills the gaps of a source without a WAL

**Status:** open.

**Found by:** the author of [a related fix](bug-segments-of-recovered-group-count-as-abandoned.md), in the model of repeated recoveries. Another model reproduced it on real processes.

**Symptom:** Two nodes have recovered a group without knowledge of each other, into one generation. The later one loses its WAL and a part of its segments,
and the abandoned one takes part in the next recovery. Its records fill the gap. The plan names that node and the risk.

**Cause:** The source reports only the term of its last batch. An earlier term of that generation may be its own or that of the other recovery.

**Failed attempt:** Sharing nothing between different last terms. That gave up intact records of ordinary survivors after any election.

**Why the copies cannot decide it:** A store already compares the running digests of adjacent ranges. If a lost batch lies between the fill and the source's next batch,
that digest cannot be checked. `TestIntactBatchesDoNotShowWhetherADonorRecoveredIndependently` builds the same surviving batches from an independent recovery
and from an election, after which the donor's record is the acknowledged one.

**Test:** `TestSegmentsOfAnIndependentRecoveryFillNoGap`, an expected failure.
