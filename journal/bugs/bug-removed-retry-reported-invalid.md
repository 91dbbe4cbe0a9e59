# An old retry of a removed batch is reported as an invalid record

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** True retries behind their producer's last five batches got `INVALID_RECORD`, which tells an application that its
records were not written. In one run, a fetch after each of 81 such answers found 42 batches below the log start, 14 wholly and 24 partly
compacted, and none intact. One fetch got no answer.

**Cause:** A retry that cannot be compared had the same error as one whose sequence was never written.

**Fix:** It gets `REQUEST_TIMED_OUT`, the only code that leaves the outcome open, with a message that names the cause. Success would
acknowledge other records at that sequence. More fingerprints per producer would only move the limit.

**Cost:** The code is retriable, and no retry resolves it, so the client continues until its own delivery timeout. A client with at most five
batches in flight does not get it.

**Test:** `TestRetryOfARemovedBatchHasAnUnknownOutcome`, `TestOldRetryWithoutAStoredBatchIsNoDuplicate`.
