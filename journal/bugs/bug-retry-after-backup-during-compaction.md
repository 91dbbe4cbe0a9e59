# A restored leader took a compacted batch for a lost one

**Found by** a model that had not written the code, testing the newest changes. Release 0.3.0 did not have the bug.

**Symptom.** A group compacted while a backup copied it. After the restore, the retry of a replaced append was written again, and its old value became the key's latest.

**Cause.** The snapshot has the compaction point from the start of the copy, and the chunks can be compacted further. The leader found no batch above its point, and concluded that a recovery had lost it.
The [earlier fix](bug-retry-at-restarted-leader.md) covered only a restart. The search for an old Kafka retry and the status's age of the whole history made the same assumption.

**Fix.** `Replica.GetRemovalEnd` takes the higher of the committed point and the points in the segments, without the empty blocks of abandoned ranges. It also covers existing backups, backfills and recoveries.

**Rejected.** Raising the point in the restore would take the mark of an abandoned range for a compaction, and would not help a cluster that is already restored.
Trusting only the list of lost ranges would acknowledge an append that a recovery under 0.3.0 gave up.

**Cost.** None.

**Test.** `TestRetryIsRecognizedInABackupThatOverlappedACompaction`.
