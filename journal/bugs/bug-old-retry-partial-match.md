# Only the start of an old retry is compared

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** A batch behind the last five got `DUPLICATE_SEQUENCE_NUMBER` although its second record was new.

**Cause:** The search ended at the stored batch with the retry's first sequence.

**Fix:** It continues until every record is compared.

**Cost:** A retry that spans more than 16 stored batches gets `INVALID_RECORD`.

**Test:** `TestEveryRecordOfAnOldRetryIsCompared`.
