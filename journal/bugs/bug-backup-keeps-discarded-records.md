# A backup kept records that a recovery had given up, and restored aborted ones as committed

**Found by** a model that had not written the code, testing backups beside recoveries. Release 0.5.0 has it.

**How it showed.** A recovery gave up a range with an aborted transaction. After `backup create --discard-lost-records`, the restored topic served the aborted value, and compaction then removed the committed one.

**Cause.** The option only disabled the refusal. The log still continued the earlier snapshot, so the copy kept its chunks, and took the new snapshot's state, whose index of aborted transactions lacks the lost range.
An interrupted first run did the same without the option, because the refusal looks only at the last finished backup.

**Fix.** A copy carries the lost ranges of its own snapshot, and drops its chunks if a new snapshot has lost a further range that they overlap (`holdsRecordsLostBy`).
With the option it trusts no earlier list, so one more run repairs a directory that has the bug.

**Rejected.** Dropping only the chunks from the first overlap on. It saves a part of one copy after a recovery, and needs a second rule for a chunk's clean point.

**Cost.** Such a partition is copied again in full.

**Tests.** `TestCreateKeepsNoChunkWithDiscardedRecords` and `TestResumedCreateKeepsNoChunkWithRecordsLostMeanwhile` fail without the fix. The finder's script passes on real processes.
