# librdkafka's admin client fails after a coordinator moves (partly open)

**Found by:** a model that had not written the code, testing clients.

**Symptom:** After the coordinator moved to another live node, the next `list_consumer_group_offsets` of a confluent-kafka 2.16.2
`AdminClient` ended the process with SIGSEGV, and `describe_consumer_groups` kept failing with `NOT_COORDINATOR`. Both also happen
with two Apache Kafka 4.4.0 brokers after a reassignment of `__consumer_offsets`.

**Cause:** Two bugs in librdkafka. After `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`, its OffsetFetch handler uses the client's
consumer group, which an admin client lacks; its development branch has a check. And no error of an admin request evicts the cached
coordinator.

**Fix:** Only the admin client requests all offsets of a consumer group, so librdkafka gets `COORDINATOR_LOAD_IN_PROGRESS` for that
request instead. The call returns an error, and a new `AdminClient` succeeds.

**Open:** A call with named partitions still crashes: its request equals that of a consumer, which needs `NOT_COORDINATOR`
([librdkafka's OffsetFetch](bug-librdkafka-offset-fetch.md)). The client also keeps asking the old node; by its source, closing the
connection would only make it reconnect. The server could avoid both only by forwarding these requests to the coordinator.

**Cost:** The error code of that request does not name the cause.

**Tests:** `TestLibrdkafkaAdminClientSurvivesListingAllOffsetsAtAFormerCoordinator`, and the expected failure
`TestLibrdkafkaAdminClientGetsNamedOffsetsFromAFormerCoordinator`.
