# Consumers of a recreated topic

**Problem.** Kafka consumers identify a partition by its topic's name. One that ran through a deletion and a creation kept its position, skipped that many
records of the successor, and committed the position. librdkafka could also [read nothing](bugs/bug-librdkafka-consumer-stalls-in-recreated-topic.md), because the leader
epochs started at 1 again.

## Consumer groups

| Option | Result |
|---|---|
| Reserve the name while a live consumer group subscribes to it | Not built. A consumer that waits for a topic subscribes to it, and would block its creation for good. So would one that a test holds open without polling. Each creation would need all 16 coordinators |
| Refuse commits with a leader epoch from before the successor | Not built. Several clients send none, and a wrong bound would refuse commits for good |
| Remove the members at the deletion | Not built. Each deletion would make pattern consumers lose their uncommitted positions in all other topics |
| **Remove a member that still holds the name's partitions when the name is used again** | Chosen. It is local to the coordinator, and no creation waits or fails |

Each member has one number, the catalog's next group ID when its assignment was last checked, and the group stores the lowest. An assigned topic whose first group is at or above it, and whose name was
released before, is a successor. The check precedes every heartbeat and commit, and a commit has confirmed its topics by then. A consumer that notices the deletion and
rebalances in time is not affected. The partitions that a cooperative member held at its last join count too, because it commits them after the new assignment.

The cost is that a removed member loses its uncommitted positions in other topics, as after a session timeout. A coordinator with an old catalog can remove a member once without need.

A test with eight client libraries on real processes, with 30 old and 100 new records, corrected three things in the first version:

| Scenario | Result | Cause | Change |
|---|---|---|---|
| A finalized upgrade, then a new coordinator | kcat, kafka-python and sarama read 70 | A record of 0.4.0 has no number, which turned off the first check after every load until the next rebalance | The load compares that record's time with the name's release. Treating it as 0 would have removed the consumers of every name that was ever reused |
| A creation during a rebalance | kafka-python read 70 | It keeps its positions after `UNKNOWN_MEMBER_ID` in JoinGroup or SyncGroup | The member finishes the rebalance, and is removed at its next heartbeat or commit |
| A new coordinator during a cooperative revocation, with large subscriptions (found by reading) | The old position was stored | The load evicted the owned partitions | Their topics stay in memory |

kafka-python also keeps its positions if the commit before its own rejoin is refused: with a new partition count and a heartbeat every 14 s, it read 70. `REBALANCE_IN_PROGRESS` there would keep the member,
but one that commits more often than it sends heartbeats would then rejoin for ever. It repeats a commit with a retriable error until a heartbeat fails, which has the same result, and a final error would end other clients.
`ILLEGAL_GENERATION` for that library alone, at most three times, [fixed it later](bugs/bug-kafka-python-keeps-position-in-rejoin.md).

## Leader epochs

A successor's first election starts above the highest term of the deleted groups. Java and librdkafka then validate their position, find that the old epoch ends at offset 0, and
read from there, also after `assign()`. The voters report their terms when they confirm the deletion, because followers can hold an election after their leader's replica is gone.

| Option | Result |
|---|---|
| Add an offset to the epochs in the Kafka front end | Every batch holds its term, so each fetch would rewrite the batches |
| Start at the next generation, as a recovery does | It allows only 32,767 recreations |
| Start each replica at that term | Term 0 selects the spread of the first leaders |
| **Jump at the first election** | Chosen: Raft allows any higher term, so the voters need not agree on it, and no group record changes |

The catalog keeps the term for the last 64 released names, and the highest evicted one for all others. A voter of 0.4.0 that wins the first election starts at term 1.

The successor of a recovered topic starts in that generation. A run of the tests with every group starting at term 200,000 showed what that means: the group counts as recovered, so a producer
from before its creation may resume above sequence 0. A reused name permits that anyway, but other topics must not inherit it, so the terms of a later generation are kept for 1,024 names.
Only beyond that does the lowest apply to all names. The first version dropped them after 64 deletions, so a script that deleted and recreated 100 recovered topics restarted 36 of them at a low epoch.

**Left.** A consumer outside a consumer group that ignores leader epochs keeps its position, as with Apache Kafka: nothing in its requests names the deleted topic.
Paused consumers with 30 old and 100 new records read all 100 in a consumer group (kcat, kafka-python, KafkaJS), and after `assign()` (Java, current librdkafka). With a fixed partition,
librdkafka 2.0.2, sarama and kafka-go read 70, as does kafka-python 3.0.12, which forgets its epoch at an empty fetch, and Java after `seekToEnd` without a record. Their fetches equal those of a consumer that seeks to offset 30.
A commit from outside a consumer group is stored as sent, with its epoch, from which Java and librdkafka detect the truncation. franz-go stops with `UNKNOWN_TOPIC_ID`, by its own design.

**Tests.** `TestRunningConsumerReadsAllOfARecreatedTopic` (Java and librdkafka, running and paused), `TestPositionInADeletedTopicIsNotCommittedForItsSuccessor`,
`TestRecreatedTopicStartsAboveTheTermsOfItsPredecessor`.
