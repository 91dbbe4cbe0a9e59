# A recovered log ends below the compaction point of its segments

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has the bug.

**Symptom:** The source of a compacted group had lost its WAL, and its last span was damaged. The recovery succeeded and the status was healthy,
but every read returned 503 until new appends passed the old compaction point.

**Cause:** The log ended with the last intact span. Compacted content is readable only once the replica holds everything through its compaction point,
and offsets after the end of the log are no gap that a recovery could abandon.

**Fix:** `ExtendToCompactionPoint` extends the log to the compaction point, so the rest is a gap that the recovery abandons.
Uncommitted entries that continue the segments are committed first.

**Cost:** Except for [a catalog](bug-catalog-extended-after-gap-check.md), the extension [follows the plan](bug-extended-copy-outranks-intact-one.md), which therefore reports a lost tail instead of that gap.

**Test:** `TestRecoveredLogReachesTheCompactionPointOfItsSegments`.
