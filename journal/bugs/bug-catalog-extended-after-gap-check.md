# A recovery added a gap to the catalog after it had checked for gaps

**Found by:** a model that had not written the code, reading [the extension of a recovered log](bug-extended-copy-outranks-intact-one.md).

**Symptom:** A copy of `metadata` had lost the end of its WAL and of its compacted segment, and its last WAL entry was uncommitted. The plan reported no
missing offset and chose it. The recovery gave up 20,002 offsets, and a topic disappeared although another survivor's catalog had it.

**Cause:** Only a quarantined catalog without uncommitted entries was extended to its compaction point before the plan. Any other got that gap after all checks.
Compaction had removed the topic's earlier record, and its latest one was in the gap.

**Fix:** The report of a catalog, and the source's own check, include the offsets between the log's end and the compaction point that the segments lack.

**Cost:** As for any other gap in a catalog, the plan chooses an older whole copy, or refuses if there is none.

**Test:** `TestCatalogThatEndsBelowItsCompactionPointIsNotRecovered`.
