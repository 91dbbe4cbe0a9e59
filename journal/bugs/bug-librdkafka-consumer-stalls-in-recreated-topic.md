# A running librdkafka consumer reads nothing from a recreated topic

**Found by** a model that had not written the code, testing clients. Release 0.3.0 and Apache Kafka 4.4.0 show it too.

**Symptom.** Each partition had changed its leader once. After the topic was deleted and created again, running consumers
got neither a record nor an error in 6 of 9 partitions.

**Cause.** Terms start at 1 again, and librdkafka ignores a leader whose epoch is below its cached one.
[The fix for producers](bug-librdkafka-cached-epochs.md) sends epoch -1 only to connections that have produced.

**Attempt.** Sending -1 to every librdkafka connection for a reused name cured 2 of 2 runs with librdkafka 2.16. It was not kept.
Consumers use the epoch to detect a truncation after `group recover`, and would lack it for as long as the name is known to be reused.
With 30 old and 100 new records per partition, all 9 pairs of consumer and partition then skipped the first 30. Without the change, 6 stalled and 3 skipped.

**Workaround.** Stop the consumers before a topic is deleted.

**Test.** Expected failure `TestLibrdkafkaConsumerGetsNoLowerEpochForARecreatedTopic`.

**Later.** [A successor's epochs now continue above the deleted topic's](../recreated-topics.md).
