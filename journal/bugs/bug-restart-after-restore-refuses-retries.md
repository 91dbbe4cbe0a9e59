# A restart after a restore refused true retries

**Found by:** a model that had not written the code, testing backups.

**Symptom:** After a version 3 backup was restored into a cluster of version 4 and the nodes restarted, the retry of a compacted
append got `sequence_too_old`.

**Cause:** Only a state of version 4 stores that a restore has lost nothing. The first base had the version of the backup, and a replay started from it.

**Fix:** Such a group starts at version 4. Its leader still logs that version, for an initial voter of an earlier build.

**Cost:** None. A group that an earlier build has restored and restarted keeps refusing those retries.

**Test:** `TestFirstBaseOfARestoredVersion3BackupImpliesNoLoss`.
