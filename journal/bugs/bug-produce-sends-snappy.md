# `pacelog produce` defeats the nodes' compression

**Found by:** a model that had not written the code, testing clients.

**Symptom:** Its batches were stored with Snappy. 40 MB of generated JSON lines took 15.7 MB on disk.

**Cause:** That is franz-go's default, and block compression gains nothing on compressed batches.

**Fix:** It sends uncompressed batches. The same lines take 3.2 MB.

**Cost:** More bytes reach the leader, and count against `retention.bytes`. On a slow link it [compresses again](bug-produce-uncompressed-on-slow-link.md).

**Test:** `TestProduceSendsUncompressedBatches`.

**Regression.** Without compression, a backlog for one node made requests of up to 66 MB, which it refuses. A model that had not written the fix found that.
Requests now have at most 16 MiB (`TestProduceSplitsABacklogIntoPermittedRequests`).
