# A retry is acknowledged with an offset that a recovery has given up

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After `group recover` had abandoned a gap, retries of appends in it succeeded, and their records were not
in the log.

**Cause:** The producers' state outlived the records.

**Fix:** From cluster version 4, the abandoned ranges are replicated state. Before it, the leader looks for the batch in
the log. The retry is written again, or refused if a later append of its producer has survived.

That first fix still acknowledged the retry once compaction had passed the gap. Such a retry is now refused if it precedes the last
recovery. At version 3, a recovery that keeps its leader records that offset with an eviction and a drop, which 0.3.0 applies alike.
Version 2 records no recovery, so it refuses every retry whose batch compaction has changed.

That second fix also refused true retries after a recovery at version 4, which lists its losses. Such a recovery, and a restore, now
keep the offset of the last earlier recovery, and only retries below it are refused. A state without that offset gets the stricter rule.

A model that had not written the code, testing these fixes, then showed that finalization ended version 2's refusal. A group that goes
from version 2 to 4 now takes its log end as that offset.

Another such model, testing backups, showed that the restore of a version 3 backup still counted as such a recovery. It no longer does in a cluster of version 4.

**Cost:** A named producer's retry may need a disk read. A true retry is refused too if compaction has changed its batch, and it precedes a
recovery from before version 4, or was appended at version 2; Kafka batches of version 4 are exempt. A gap that an earlier release gave up under a leader left no record, and goes unnoticed.

**Test:** `TestRetryOfALostAppendIsWrittenAgain`, `TestAppendLostBeforeFinalizationIsNotAcknowledgedAfterCompaction`,
`TestVersion4RemembersEarlierLosses`, `TestRecoveryKeepsEvictedProducers`, `TestRestoreOfAVersion3BackupImpliesNoLoss`.
