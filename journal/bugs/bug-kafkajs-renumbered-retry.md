# KafkaJS's overlapping sends are stored twice after a leader change

**Found by:** a model that had not written the code, testing the fixes for Kafka clients.

**Symptom:** An idempotent producer sent to three partitions every 100 ms, without awaiting each send. After a leader
transfer, one send was stored twice. 0.3.0 does the same.

**Cause:** After an error in one partition, KafkaJS rewinds the sequences of all partitions in the request. A send during
the backoff takes those sequences, and the retry gets new ones.

**Fix:** Open. No server can fix it: the retry has the same bytes as a new event with an equal value.
With two overlapping sends and one lost response, Apache Kafka 4.4.0 stored the first twice, and acknowledged the second without storing it.
pacelog stored each once in that run.

**Cost:** None.

**Test:** `TestRetryWithANewSequenceIsWrittenOnce`, an expected failure.
