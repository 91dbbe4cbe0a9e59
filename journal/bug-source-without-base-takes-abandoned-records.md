# A source without a base takes records of an abandoned generation (open)

**Found by:** a model that had not written the code, testing the fixes for damaged WALs. Release 0.3.0 shows it too.

**Symptom:** For a second recovery, the node that the first had abandoned was started, and the source's base was damaged. Retries of the abandoned appends
were acknowledged at the offsets of other records. With a gap in the source, an abandoned record replaced an acknowledged one.

**Cause:** Without its base, the source has no term starts, so `FindSharedEnd` does not know from which offset the recovery has reused offsets.

**Not tried:** Sharing nothing with a copy of an earlier generation would be safe, but would give up the records from before the first recovery that only it holds.

**Test:** `TestSourceWithoutABaseSharesNoReusedOffset`, an expected failure.
