# librdkafka's resend in a new epoch is stored twice

**Found by:** `TestProducersContinueAfterAbandoningABatch`.

**Symptom:** After it gives up on one message, librdkafka can duplicate others whose outcome it does not know.

**Cause:** It renumbers them, in every partition.

**Fix:** Open. The server [no longer provokes it](bug-duplicate-after-final-error.md) within a partition. Matching
content across epochs was rejected: an equal new record would be acknowledged and dropped. Eight pauses of a single
server around `message.timeout.ms` gave no duplicate, with pacelog or with Apache Kafka, so that comparison shows
nothing.

**Cost:** None.

**Test:** `TestResendInANewEpochIsWrittenOnce`, an expected failure.
