# A cut-off rack stops Streams with a pattern, and aiokafka

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** After two of five nodes were cut off for 8 s, Streams applications with a pattern source had shut down, and
aiokafka consumers ignored some topics for 5 minutes.

**Cause:** The rack still led some topic, so it [answered](bug-streams-pattern-stalls.md), and listed the others without
partitions.

**Fix:** Such a response is replaced by a reset while the node is in a minority with silent peers, and for 3 s after the
live nodes change, when leaders may be unannounced. Both clients are recognized by their default client IDs.

**Cost:** In a power loss of half of the nodes, these clients get no Metadata while one of the requested topics is
offline. An aiokafka consumer with its own `client_id` still omits the topic until `metadata_max_age_ms` has passed.

**Test:** `TestCutOffRackGivesSensitiveConsumersNoTopicWithoutPartitions`. `TestCutOffRackGivesARenamedAiokafkaNoTopicWithoutPartitions` is an expected failure.
