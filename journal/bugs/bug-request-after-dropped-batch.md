# A request after a dropped `acks=0` batch discards later batches

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** Batches behind a Metadata request were neither stored nor counted.

**Cause:** The drop had closed the connection's output. Writing the response failed, which ended the reader.

**Fix:** After a drop, requests other than Produce are skipped, since they can get no response.

**Test:** `TestRequestAfterADroppedBatchDiscardsNoLaterBatch`.
