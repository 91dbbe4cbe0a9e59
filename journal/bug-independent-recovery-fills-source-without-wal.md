# An independent recovery fills the gaps of a source without a WAL

**Status:** open.

**Found by:** the author of [a related fix](bug-segments-of-recovered-group-count-as-abandoned.md), in the model of repeated recoveries.

**Symptom:** Two nodes have recovered a group without knowledge of each other, into one generation. The later one loses its WAL and a part of its segments,
and the abandoned one takes part in the next recovery. Its records fill the gap. The plan names that node and the risk.

**Cause:** The source reports only the term of its last batch. An earlier term of that generation may be its own or that of the other recovery.

**Failed attempt:** Sharing nothing between different last terms. That gave up intact records of ordinary survivors after any election.

**Possible fix:** A copy could report the digests at the edges of its gaps, which changes the protocol.

**Test:** `TestSegmentsOfAnIndependentRecoveryFillNoGap`, an expected failure.
