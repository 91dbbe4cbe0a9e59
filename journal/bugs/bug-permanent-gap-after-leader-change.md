# aiokafka fails every record after a refusal and a leader change

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** After one oversized record and a leader transfer, all records got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause:** Only the old connection knew [the skipped sequences](bug-permanent-sequence-gap.md), and aiokafka never takes
a new epoch.

**Fix:** A client that resends the batch directly after one with that error has given up all earlier ones, so the
batch is written. It must have had no other batch in flight: without that condition, a simulated client that resends in
any order overtook its own batch.

**Cost:** The first batch after the gap still fails, after 2 s.

**Test:** `TestProducerContinuesInItsEpochAfterAPermanentGap`, `TestPipelinedBatchDoesNotSkipAPermanentGap`.
