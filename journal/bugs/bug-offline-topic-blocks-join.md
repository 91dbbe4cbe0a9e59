# An offline topic keeps a consumer from joining its group

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** With the metadata group and one topic down, librdkafka, sarama, kafka-go, KafkaJS and aiokafka consumers
read nothing from a healthy topic.

**Cause:** Metadata gave the offline topic an error and no partitions, and these clients then postpone the join.

**Fix:** It is listed with leaderless partitions if a local group of the offsets topic
[confirms the topic names](bug-offline-topic-blocks-offsets.md). A minority with silent peers keeps the error, because
the others have more likely added partitions, and so does a producing connection, whose appends would wait.

**Cost:** One more round of calls per request in such an outage. The count of partitions can be old if the missing nodes
hold majorities of both the metadata group and the topic, and are running.

**Test:** `TestOfflineTopicIsListedWithLeaderlessPartitions`.

**Limit.** Another such model showed that sarama and KafkaJS still fail. They do so at any leaderless partition, also while the metadata group is up.
