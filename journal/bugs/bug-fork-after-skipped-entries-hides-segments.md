# A fork after skipped entries hides a survivor's segments

**Status:** open.

**Found by:** `TestRepeatedRecoveriesFromDamagedWALs`, in one of 100,000 seeds.

**Symptom:** Two survivors end with different elections, and both have lost the WAL writes before those. Records that only the segments of the deposed
one hold are given up. The plan names them.

**Cause:** Both term starts have the offset from before the skipped entries, so the fork appears too early.

**Failed attempt:** Moving only the source's start to the donor's commit offset.

**Test:** `TestRecoveryKeepsSegmentsBelowAForkAfterSkippedEntries`, an expected failure.
