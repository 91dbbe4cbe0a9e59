# A lower size limit makes Java store records twice

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** `max.message.bytes` was lowered while responses were lost. The retry of a stored batch got a final error,
and the client sent the later stored batches in a new epoch.

**Cause:** Validation by the topic's settings preceded deduplication.

**Fix:** A well-formed idempotent batch goes to the leader with its refusal, which applies only if it is not stored.

**Cost:** Such a refusal needs a confirmed leader.

**Test:** `TestRefusalBySettingsAppliesOnlyToUnstoredBatches`, `TestStoredBatchAboveTheSizeLimitIsAcknowledged`.
