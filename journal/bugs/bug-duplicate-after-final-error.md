# A refused batch makes Java write the previous one twice

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** One batch timed out and the next got `MESSAGE_TOO_LARGE`. The first was stored twice.

**Cause:** After a final error, the client resends its earlier batches in a new epoch.

**Fix:** Java and librdkafka first get a retriable error. The final one answers the resend, which is their oldest batch
of that partition.

**Cost:** Such a batch is sent twice, and fails one backoff later.

**Test:** `TestRenumberingClientsGetAFinalErrorOnlyForTheirOldestBatch`.
