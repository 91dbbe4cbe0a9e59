# One late heartbeat response left a partition without a consumer

**Found by** a model that had not written the code, testing consumer groups under random faults. Release 0.5.0 has it too.

**How it showed.** With `group.protocol=consumer`, a response that granted a librdkafka member a second partition was 1.2 s late. The consumer group stayed `Stable`, and nobody read that partition.

**Cause.** The coordinator sent each assignment once, and assumed that a client sends every field after a timeout. librdkafka only reconnects, and the epoch had not changed.

**Fix.** Every response has the assignment until the member has reported exactly those partitions. The first heartbeat of a new connection counts as a retry,
so a lost grant is also [repeated before its revocation](bug-partitions-lose-their-consumer.md).

**Rejected.** A longer heartbeat interval, which is librdkafka's timeout: that makes the loss rarer only. Relying on the new connection alone: `socket.max.fails` can keep the old one.

**Cost.** Larger responses until the member's next report, also after a change of coordinator. A revocation may take one more heartbeat after a reconnection.

**Left.** By reading: if a client keeps its connection after the timeout, and the lost grant is revoked before its next heartbeat, the partition waits for the rebalance timeout.

**Tests.** `TestLostAssignmentIsRepeatedUntilTheMemberReportsIt`, `TestPartitionOfATimedOutGrantReachesItsNextOwner`.
