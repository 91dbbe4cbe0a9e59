# A running librdkafka consumer reads nothing from a recreated topic (open)

**Found by:** a model that had not written the code, testing Kafka clients. Release 0.3.0 and Apache Kafka 4.4.0 have it too.

**Symptom:** A topic whose leaders had changed was deleted and created again. Most partitions gave running consumers of librdkafka 2.16.2
no record and no error, even after 380 s.

**Cause:** As [for producers](bug-librdkafka-cached-epochs.md): terms start at 1 again, and librdkafka ignores a leader whose epoch is below the cached one.

**Failed attempt:** Epoch -1 for consumers too. That ends the stall, but they continue at their position in the deleted topic. With 30 old and 100 new records
per partition, all 9 pairs of consumer and partition skipped 30 records without an error; without the change, 6 stalled and 3 skipped. With only 10 new records,
the position was out of range and all were read. A stall shows as lag and skipped records do not, so the change was dropped.

**Not tried:** Starting a new group above the old one's term, which would leave that position unchanged too.

**Test:** `TestLibrdkafkaConsumerAcceptsTheLeaderOfARecreatedTopic` is an expected failure.
