# kafka-go spins on the tail of a compacted batch

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** After a compressed last batch had lost its last record to a purge, an idle reader sent fetches without
pause.

**Cause:** The batch still covers the purged offset, so a fetch there returned it at once, and kafka-go found no record
to advance by.

**Fix:** A read omits a first batch that has no record from its offset on, and so waits as at any compacted end.

**Cost:** A read that starts inside a compacted batch scans that batch.

**Test:** `TestBatchWithoutARecordFromTheOffsetOnIsNotServed`.
