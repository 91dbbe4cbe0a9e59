# A batch that cannot be compared is acknowledged

**Found by:** the audit, and a model that had not written the code.

**Symptom:** New records at a used sequence were reported as written: behind the last five batches if the search found
nothing, and at cluster version 2 if their count matched.

**Cause:** Without evidence, the answer was "duplicate".

**Fix:** A batch without a fingerprint is compared with the log. If nothing can be compared, the answer is
`INVALID_RECORD`. `OUT_OF_ORDER_SEQUENCE_NUMBER` would make clients write a true retry again, and a retriable error
would never end. The simulator and the audit no longer accept a false duplicate.

**Cost:** A true retry fails although it was written, if [the log has lost a record of its batch](bug-intact-old-retry-refused.md), and
it is behind the last five or has no fingerprint. The simulator and the audit accept that final error only
for a batch that retention or compaction has passed.

**Test:** `TestOldRetryWithoutAStoredBatchIsNoDuplicate`, `TestValuesWithEqualChecksumsAreNoRetry`,
`TestRetryOfADeletedBatchNeedsAFingerprint`.
