# Offsets from an old backup expire at once

**Found by:** a model that had not written the code, testing consumer groups.

**Symptom:** After the restore of a backup older than 7 days, the first sweep deleted its offsets, and consumers skipped
records.

**Cause:** The time between the backup and the restore counted as inactivity, although no consumer could commit.

**Fix:** The catalog records when the restore finished, in an optional field that 0.3.0 ignores. Nothing expires before
that, or within 7 days of it. Rewriting the records instead would have changed what the backup restores.

**Cost:** Unused consumer groups stay up to 7 days longer.

**Test:** `TestRestoredOffsetsExpireFromTheEndOfTheRestore`.
