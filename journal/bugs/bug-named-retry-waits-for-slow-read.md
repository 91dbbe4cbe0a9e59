# A named retry was never acknowledged on a slow disk

**Found by** a model that had not written the code, testing the newest changes. Release 0.3.0 did not have the bug.

**Symptom.** Every retry of a stored 3 MB append got 503 while the disks read 2 MB/s, whatever its timeout.

**Cause.** The leader read the batch to show that no recovery had lost it. An HTTP append waits at most 1 s, and each retry started the read again.

**Fix.** The coverage decides without a read if the offset is in an uncompacted file, or if compaction has passed it and no unlisted loss is possible. Otherwise a result that misses its request is kept for the next retry.

**Rejected.** A longer wait would hold all HTTP appends of the group, which share one queue. Acknowledging at the deadline could acknowledge an append that a recovery under 0.3.0 gave up.

**Cost.** Up to 64 kept results per group.

**Test.** `TestNamedRetryIsAcknowledgedOnSlowDisks`.
