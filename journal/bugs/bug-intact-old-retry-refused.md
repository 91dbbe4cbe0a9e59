# The retry of an intact batch is refused

**Found by:** a model that had not written the code, testing the fixes for Kafka clients. No release had it.

**Symptom:** A true retry behind its producer's last five batches got `INVALID_RECORD`, although the log held its batch.

**Cause:** The search ended at the compaction point and after 16 MiB, and
[what it does not find is refused](bug-unverified-retry.md).

**Fix:** The search continues to the log start, and accepts any batch that has all its records. Below the compaction
point, other records still get `INVALID_RECORD`: the match may be an abandoned batch whose replacement is gone, and
`OUT_OF_ORDER_SEQUENCE_NUMBER` would make the client write a true retry again.

**Cost:** If the batch is gone, its retry is refused retriably until the whole log before it has been read. One request
searches for half of its timeout at most, and yields to queued searches after 16 MiB.

**Test:** `TestOldRetryIsFoundAtAnyDistance`, `TestOldRetryIsComparedWithWhatCompactionHasKept`. The audit requires that
the refusing node lacks a record of the batch.
