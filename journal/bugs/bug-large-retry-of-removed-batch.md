# The retry of a removed batch with a field above 64 KiB is refused (open)

**Found by:** a model that had not written the code, testing retries.

**Symptom:** Under release 0.3.0, an idempotent producer stored a value of 70,000 bytes, and compaction removed it. After the upgrade,
the same bytes got `INVALID_RECORD` instead of their offset. Java, librdkafka and sarama are exempt, as are batches stored at cluster version 4.

**Cause:** Only a CRC-32C of the batch is left. The [fix for equal checksums](bug-fingerprint-collision.md) distrusts it if a field has
a range that ends with its own CRC-32C, and assumes such a range above 64 KiB.

**Failed attempt:** Searching larger fields helps little. Of 100 random fields of each size, 48 had such a range by chance at 70,000 bytes,
98 at 200,000 bytes and all at 1 MiB, where a search allocates 36 MiB. Trusting the CRC for them, as 0.3.0 does, acknowledges other
records without writing them, which is worse.

**No complete fix is possible:** Another content of such a range gives the same CRC, so a true retry and new records meet the same state. Only the client's identity can decide.
franz-go raises its epoch from 1.22.2 on, but its applications can build batches and choose sequences under its name, so exempting it could acknowledge unwritten records.
`REQUEST_TIMED_OUT` would be true, but franz-go [repeats such a batch without end](bug-old-retry-before-lost-sequences.md).

**Test:** `TestLargeRetryOfADeletedBatchSucceedsForAnyClient` is an expected failure.
