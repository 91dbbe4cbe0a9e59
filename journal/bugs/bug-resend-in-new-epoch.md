# librdkafka's resend in a new epoch is stored twice

**Found by:** `TestProducersContinueAfterAbandoningABatch`.

**Symptom:** After it gives up on one message, librdkafka can duplicate others whose outcome it does not know.

**Cause:** It renumbers them, in every partition.

**Fix:** Open. The server [no longer provokes it](bug-duplicate-after-final-error.md) within a partition. Matching
content across epochs was rejected: an equal new record would be acknowledged and dropped. Pauses of a single
server gave no duplicate. Dropping its responses for 10 s does, with `message.timeout.ms=8000` and messages at 0 and 6 s:
pacelog and Apache Kafka 4.4.0 both stored the second message twice, in one run each.

**Cost:** None.

**Test:** `TestResendInANewEpochIsWrittenOnce`, an expected failure.
