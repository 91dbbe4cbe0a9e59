# After a restart of its static leader, a consumer group never read partitions added later

**Found by:** a model that had not written the code, testing earlier fixes.

**Symptom:** Static sarama, aiokafka or kafka-python consumers restarted, and their topic grew at any later time. The group stayed
stable without the new partition. Version 0.3.0 and Apache Kafka do the same.

**Cause:** Below JoinGroup version 9, a restarted leader is answered as a follower, so no member watches the partition counts.
[The earlier fix](bug-static-group-misses-added-partition.md) covered only growth before the restart.

**Fix:** Unless a static leader's current process has sent this coordinator an assignment, its heartbeat starts a rebalance if no
member has the last partition of a subscribed topic. The check runs once per coordinator and change of the cluster's partitions, and
needs no stored state. A restart alone still causes no rebalance.

**Cost:** That heartbeat may wait up to 2 s for large subscriptions to be read from the log. With an assignor that omits such a
partition on purpose, each change of coordinator causes one rebalance.

**Test:** `TestPartitionAddedAfterAStaticLeaderRestartCausesOneRebalance`.
