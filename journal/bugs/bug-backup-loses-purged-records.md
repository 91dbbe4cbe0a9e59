# A restored Kafka Streams application lost the records that it had purged during the backup

**Status:** fixed once no node runs 0.5.0.

**Found by:** a model that had not written the code, testing Kafka Streams with backups.

**Symptom:** An exactly-once application worked off a backlog in its repartition topic during `backup create`. After the restore, its output lacked 11 to 570 input records. Every command had succeeded.

**Cause:** Streams calls DeleteRecords up to its committed offsets. A topic's snapshot is later than that of the consumer offsets, so its log start could be past them. That holds without transactions too.

**Fix:** (`backup/late_deletions.go`)

- A snapshot states the time since its leader's last DeleteRecords, or since the election. The command repeats a pass if that time reaches back no further than the consumer offsets,
  unless it had seen the same log start before it took those. Retention causes no repetition, nor does a cluster without consumer offsets.
- Before the next pass, the command asks that topic's leaders to make DeleteRecords wait, and it adds the topic to [the cut](bug-backup-splits-transaction.md).
  The hold ends with the command, or 15 s after the start of a pass. A lost hold costs a pass and no record, because every pass is checked.

| Option | Why not |
|---|---|
| Keep the earlier log start and its chunks | The later state has dropped the aborted transactions below its log start, and the backup may never have copied those records |
| Repeat whenever a log start has moved | Retention would keep a large cluster from ever finishing |
| Repeat without a hold | An application that purges more often than a pass takes would fail every backup |
| Hold deletions from the start | A first pass can take hours |

**Cost:** At least one more pass after a DeleteRecords during the backup, and possibly after an election in a partition whose log start is above 0. That pass holds commits once.
A DeleteRecords request waits for at most 15 s. Nothing new is stored.

**Open:** A leader of 0.5.0 does not tell DeleteRecords from retention, and its snapshots are accepted as before.

**Tests:** `TestBackupKeepsRecordsThatAreDeletedAfterItsConsumerOffsets` on real processes, `TestPassIsRepeatedOnlyForALateDeletion`, `TestDeleteRecordsWaitsForABackupForABoundedTime`.

**Found by a model testing that fix.** A distant backup copied the purged topic only after its hold had expired, and so repeated its pass: it was unfinished after 10 passes with 2,000 partitions at 100 ms, and after 17 with 160 at 450 ms.
Each pass now copies the held topics first, 32 partitions at a time, and with a cut even before the consumer offsets, whose snapshots it already has. Renewing the hold would not help, because one request waits for only 15 s.
The held partitions' new records must still arrive within that time. `TestTopicWithALateDeletionIsCopiedFirstInTheNextPass`
