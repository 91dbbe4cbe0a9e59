# A cut-off rack stops Streams with a pattern, and aiokafka

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** After two of five nodes were cut off for 8 s, Streams applications with a pattern source had shut down, and
aiokafka consumers ignored some topics for 5 minutes.

**Cause:** The rack still led some topic, so it [answered](bug-streams-pattern-stalls.md), and listed the others without
partitions.

**Fix:** Such a response is replaced by a reset while the node is in a minority with silent peers, and for 3 s after the
live nodes change, when leaders may be unannounced. Both clients are recognized by their default client IDs.

**Second fix:** An aiokafka consumer with its own `client_id` looks like a producer, whose other topics such resets would stop. It is
answered, and its connection is closed once after the partition, which makes aiokafka request Metadata. That applies to a connection
that names no software, uses Metadata up to version 5, and has not produced. Of 12 such consumers, three omitted a topic after a
partition of 10 s without this fix, and none with it.

**Cost:** In a power loss of half of the nodes, the recognized clients get no Metadata while one of the requested topics is
offline. The others omit the topic until the partition ends.

**Test:** `TestCutOffRackGivesSensitiveConsumersNoTopicWithoutPartitions`, `TestRenamedAiokafkaIsDisconnectedAfterAPartitionThatHidATopic`.
The latter replaces an expected failure that demanded partitions for the unconfirmed topic, which may be those of a deleted one.
