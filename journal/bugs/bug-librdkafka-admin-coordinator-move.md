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

**Second fix:** A call with named partitions still crashed, and the client kept asking the old node. By its source, closing the connection would only make it reconnect.
That node now forwards OffsetFetch, DescribeGroups and ConsumerGroupDescribe of librdkafka to the coordinator, and checks the rights itself. On three nodes, the client ended with SIGSEGV
before, and now lists and describes across a move.

**Open:** Calls that change a consumer group still get `NOT_COORDINATOR`, because the coordinator would need the caller's login and connection to order them.
A listing of named partitions still crashes if no coordinator answers within 3 s, or with `require_stable`: that request equals a default consumer's, which needs the error
([librdkafka's OffsetFetch](bug-librdkafka-offset-fetch.md)). The client names the old node as the coordinator.

**Cost:** A new peer call. A `read_uncommitted` consumer looks for its coordinator up to 3 s later if that runs release 0.5.0 or does not answer.

**Tests:** `TestLibrdkafkaAdminClientSurvivesListingAllOffsetsAtAFormerCoordinator`, `TestLibrdkafkaAdminClientGetsNamedOffsetsFromAFormerCoordinator`, `TestForwardedReadsShowOnlyTheUsersTopics`,
and the expected failure `TestLibrdkafkaAdminClientDeletesAGroupThroughAFormerCoordinator`.
