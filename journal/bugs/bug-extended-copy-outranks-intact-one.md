# A damaged compacted copy outranked an intact one

**Found by:** a model that had not written the code, testing [the extension of a recovered log](bug-recovered-log-ends-below-compaction-point.md). No release has it.

**Symptom:** A recovery chose a compacted copy without its last span over an intact copy that was one record behind. A key that the intact copy held had no record afterwards.

**Cause:** The log was extended to its compaction point before the plan, so a copy with 82 offsets reported 102.

**Fix:** The extension follows the choice of the source. Only a quarantined catalog is extended before it, so that the plan sees its gap and chooses another.

**Cost:** The plan reports a lost tail instead of the gap.

**Test:** `TestRecoveredLogReachesTheCompactionPointOfItsSegments`.
