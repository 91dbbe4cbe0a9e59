# A restarted coordinator left a subscribed topic unassigned

**Found by** a model that had not written the code, testing the fix of [partitions without a consumer](bug-partitions-lose-their-consumer.md).

**How it showed.** librdkafka consumer groups rebalanced on the minority side of a network partition, and omitted a topic. The minority's nodes were restarted before the network healed. The topic stayed unread.

**Cause.** The coordinator checked only assignments that dated from an outage, and knew outages only from its memory.

**Fix.** It also checks each assignment that is older than its own process.

**Rejected.** Checking every assignment that is loaded from the log: a consumer group that omits a topic on purpose would rebalance at each change of coordinator.

**Cost.** Such a consumer group rebalances once when its coordinator is a node that has started since its assignment.

**Test.** `TestRestartedCoordinatorRepeatsAnAssignmentThatOmitsATopicOnce`.
