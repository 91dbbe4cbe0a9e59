# Partitions lost their consumer, or had two

**Found by** a model that had not written the code, testing clients under faults. The fourth row came from its reading of the code, and the last from a model that checked histories under slow disks.

| Symptom | Cause | Fix |
|---|---|---|
| A librdkafka consumer group that rebalanced during a network partition never read one of its topics again | Metadata listed the unconfirmed topic without partitions, and the group's leader did not notice their return | 3 s after an outage, the coordinator checks once each assignment that dates from it, and rebalances if a subscribed topic has no assigned partition |
| One lost heartbeat response blocked partitions for 5 minutes | It had a grant, which was revoked before the retry. The member's assignment never changed, so it never reported a release | A member that reports after an error, and lacks all that it must give up, first gets the grant again |
| A load of more than 5 s ended aiokafka consumers | Heartbeat and SyncGroup answered `COORDINATOR_LOAD_IN_PROGRESS`, which Kafka never does there | They answer as Kafka does: success and `REBALANCE_IN_PROGRESS` |
| A delayed heartbeat released a partition that its member still read | It reported the partitions of an earlier time, with an epoch that was still valid | A heartbeat from an older connection than the member's latest is refused |
| A join that ran after its own retry fenced the member | It gave the member an epoch that it never learned, and 0 as the previous one | The member's epoch before the join stays valid |

**Rejected.** Releasing a revoked partition at once if the retry does not list it, as Kafka does: the member may be taking it over from a response that did arrive.
Rebalancing whenever a topic is unassigned: a custom assignor, or a user without rights on that topic, would rebalance for ever. Listing unconfirmed topics with their partitions: franz-go keeps the first topic ID that it gets.

**Cost.** A consumer group that omits a topic on purpose rebalances once more after an outage in which it was assigned. A lost grant takes two more heartbeats.

**Tests.** `TestAssignmentThatOmitsATopicIsRepeatedOnceAfterAnOutage`, `TestPartitionOfALostGrantReachesItsNextOwner`, `TestLoadingCoordinatorEndsNoClassicConsumer`, `TestDelayedHeartbeatReleasesNoPartition`, `TestJoinThatRunsAfterItsRetryFencesNoMember`.
