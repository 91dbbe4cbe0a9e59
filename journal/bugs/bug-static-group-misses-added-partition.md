# A group of static consumers never reads an added partition

**Found by:** a model that had not written the code, testing clients.

**Symptom:** A topic grew, and the static Java leader of a consumer group restarted before its next Metadata refresh. The group
stayed stable without the new partition. Apache Kafka 4.4.0 does the same.

**Cause:** Only the leader watches the partition counts. Its new process got the old assignment, and took the current counts for
those of that assignment.

**Fix:** A static leader's SyncGroup in a stable consumer group starts a rebalance if no member has the last partition of a
subscribed topic. This needs no new stored state, so it holds after a change of coordinator. It also covers a topic that was
created after the assignment.

**Cost:** With an assignor that omits such a partition on purpose, each restart of the leader causes one rebalance.

**Test:** `TestRestartedStaticLeaderRebalancesForAnUnassignedPartition`.
