# A checkpoint commits the batches that a salvage has only assumed

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** A deposed leader received a checkpoint, and stopped before its backfill ended. The WAL writes of one uncommitted append and of the next base were damaged.
After `group recover`, its uncommitted records replaced acknowledged ones on every replica, and no loss was named. Release 0.3.0 does the same.

**Cause:** A salvage applies entries in order to pass a gap. A checkpoint compared only the terms of unapplied entries, and then cleared the evidence that the others were unproven.

**Fix:** Before a checkpoint, a salvage reverts to the last index that a stored commit or the checkpoint's terms confirm.

**Cost:** Unproven batches of a term that the checkpoint has trimmed are dropped too.

**Test:** `TestRecoveryDropsAssumedBatchesThatACheckpointReplaced`.
