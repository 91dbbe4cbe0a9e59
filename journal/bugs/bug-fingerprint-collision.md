# Values that end with their own CRC-32C are taken for retries

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** franz-go 1.20 reused a cancelled record's sequence. The next frame of the same size was acknowledged and
never written.

**Cause:** The fingerprint was a CRC-32C, which is constant over such values.

**Fix:** From cluster version 4 it is an XXH3, marked by a spare bit. A retry that matches a stored CRC is compared with
the batch in the log, while the producer's later batches wait. If retention or compaction has removed that batch, the
CRC decides, because true retries must still succeed, unless a field has a range that ends with its own CRC-32C. Such a batch is refused.
Storing a hash at version 3 is not possible: a 0.3.0 leader would take every retry for other records.

That refusal first applied to every client. A model that had not written it showed that Java then raises its epoch, and stores its next batches twice.
Java, librdkafka and sarama never reuse a sequence, so the CRC decides for them (`TestLargeRetryOfADeletedBatchSucceedsWithUniqueSequences`).

**Cost:** Validation computes both functions. A retry of a batch from before finalization may need a disk read, and is
refused retriably while that fails. If its stored batch is gone, another client's true retry is refused when it has such a range. By calculation that happens by
chance to one field of 1 kB in 8,000, and it is assumed of any field above 64 KiB.

**Test:** `TestValuesWithEqualChecksumsAreNoRetry`, `TestRetryOfADeletedBatchNeedsAFingerprint`,
`TestBatchDoesNotOvertakeARefusedOneWithAnEqualChecksum`, `TestEqualChecksumOfADeletedBatchIsNoRetry`,
`TestEmbeddedChecksumIsFoundAtAnyPosition`.
