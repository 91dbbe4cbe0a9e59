# Decisions that depend on a lagging catalog

Every node reads its own copy of the catalog, so that groups work while the metadata group is down. Some decisions made
from that copy could not be undone. Settings and group counts now take effect through the group's own log.

## Deleting by old settings

A leader that knew no metadata leader applied retention, compaction and producer expiry with whatever its catalog held.
`topic alter` had already reported the longer `retention.ms` as set. A follower of a deposed metadata leader had the same
window for about a second, and so had a search of the store that began before the change.

| Option | Outcome |
|---|---|
| Delete nothing without a metadata leader | Disks fill during its outage |
| `topic alter` waits for every node's catalog | One dead node blocks all changes |
| It waits for a majority of each group, and a leader asks a majority before it deletes | Needs its own rule for membership changes, and a leader that learns it is behind still cannot delete |
| Commit only the settings' version in the group's log | The same: a leader that is behind has to stop |
| **Commit the settings themselves, with their version** | Chosen. Elections, checkpoints and membership changes carry them like any entry |

A leader uses the newer of its catalog and its log. The version is the catalog's offset with the generation of the
metadata group, because a recovery can lower the offset. A counter in the topic's record was the first idea, but
version 0.1.0 would drop it when it rewrites the record.

The command writes the entry even if nothing seems to change. Skipping equal settings fails for A, B, A: a leader whose
catalog stopped at B would hold the newest version. Skipping changes that only shorten the history fails after an
unconfirmed extension. The cost is that `topic alter --set` reports an unknown outcome while one of the topic's groups
has no leader, although the catalog has the change.

The median clock had a test of its arithmetic only. Of five simulator scenarios with a clock that is wrong by 30 days, two
fail under the previous rule: a group with one replica on an isolated node had only its own clock. It now continues the
clocks that its peers last reported, and after a restart in isolation it deletes by size only. Consumer groups expired
by the coordinator's own clock, and now use the median too.

## A retry across new groups

After `topic alter --groups`, a named producer's key selects a group that has never seen the producer.

| Option | Outcome |
|---|---|
| Named producers keep the first mapping | New groups get no traffic, and a key's HTTP and Kafka records part |
| Ask the previous group first | The first attempt may still be on its way there, through a node with an older catalog |
| The previous leader refuses by its catalog | Its successor's catalog may be older |
| Copy the producer tables to the new groups | A table holds no keys, so every group would need all of them |
| **The previous group commits the new count, then answers** | Chosen. Its log orders each old attempt before the answer, or refuses it |

The first append that needs the answer causes the entry, so safety does not depend on the command finishing. Applying
it notes each named producer's last sequence. The current sequence would not do: a gateway's other keys still map to
the previous group and advance it, and five of those would make an unwritten append "too old". The noted sequence is
final, so the front end caches it. A producer costs one linearizable read per previous partition and node, and needs that
partition to be available only then.

The first version returned the first refusal. After two changes it called a sequence too old in the middle partition
although the oldest still had its offset; a duplicate now takes precedence.

A node of version 0.1.0 asks no previous group, so groups cannot be added while one is known. It is recognised by its
shorter heartbeat. Both the node that receives the command and the metadata leader check, because either may be the old
one. A version in the catalog's node record would also cover nodes that are down, but an old leader drops unknown fields.

## Appends to a deleted topic

A majority of a group that has not heard of its topic's deletion goes on acknowledging appends. If the name is in use
again, clients take them for appends to the new topic, and they are lost.

| Option | Outcome |
|---|---|
| Leaders stop without a metadata leader | Its outage stops all groups |
| Commit a final entry in each group, then delete | A topic that has lost a majority could not be deleted |
| **Refuse the name until the old groups have confirmed** | Added to the next option, which alone left a script that ignores the error free to lose appends. The catalog keeps the voters, the metadata leader asks them every second, and a decommissioned node counts as confirmed |
| **Delete, then wait until no group has a majority left** | Chosen. Each voter confirms to the metadata leader once its tombstone is durable. After 5 s the command reports an unknown outcome and names the nodes |

The first version waited on the node that received the command, whose catalog may not know the topic yet.

## A deleted topic's ID in Metadata

A node that was paused while a topic was deleted and created again named the old ID when it resumed. franz-go keeps the first ID that it gets, and failed
3,794 records. A node now asks the metadata leader for the catalog's end before it answers a connection that has not produced. The first version answered
anyway after 500 ms, which cured three nodes but not seven: there the catalog came by backfill after 700 ms. A node that knows that it is behind a live
leader now closes the connection. Doing so without a leader would put the metadata group on the data path.

Four routes remained: a node without a metadata leader, a deposed metadata leader, one of version 0.1.0, and a connection that has produced.
Each patch had withheld the ID on evidence that it was old. The rule is now the reverse: an ID needs evidence, from after the request, that it is current.

| Evidence | Outcome (only the last was built) |
|---|---|
| The metadata leader alone | No new client works during its outage |
| A recent announcement of a group's leader | Needs a clock, and a resumed node reads old frames as new |
| The catalog versions of a majority of one group's voters | The asking node's list of voters may be old too, and a wiped voter knows of no deletion |
| None, but send the partitions with a zero ID | The client still gets the deleted topic's partition count and leader epochs |
| **A read round of the metadata leader, or of any one of the topic's leaders** | Chosen. A name is reserved until each group has lost its majority, and read rounds already handle membership changes |

Groups are asked second, because only the catalog shows a new topic or new partitions. A producing connection asks both at once, since its appends wait.
Requests share one call per leader and 5 ms, and a topic costs one group's round whatever its size. A 0.1.0 metadata leader gets an empty command, whose
refusal carries a confirmed offset. The rule is simpler than before, but its code is three times as long.

The audit's `recreate` rarely met the case until it was [corrected](audit.md#can-the-checker-fail): two runs of the old build passed, because the cut nodes held a group's majority and the name was refused. A
temporary variant always cuts two of seven nodes, has one group, starts 12 producers during the partition, and does not wait for health between rounds.
The host's load average was 120 to 600.

| Build | Scenario | Completed runs |
|---|---|---|
| 23c7a1b | Variant | Both runs that reached a re-creation failed with `UNKNOWN_TOPIC_ID`: 1,703 and 1,557 violations |
| New rule | Variant | 6 passed, with 7 re-creations |
| New rule | Unchanged, 7 nodes | 4 passed. One failed before its first deletion, because nodes reported overload for 90 s |

Four more runs of the new build were stopped after 3 minutes without a result. The variant's first run found another defect, with 77 failed records. A franz-go
client that no broker has answered yet does not retry an orderly close, so closing the connection of a node that is behind had itself been wrong. It is now a reset.

A restarted node also sent an old leader epoch for partitions whose leader it did not know. sarama then keeps its cached leader, misses it among the brokers
and fails its records. The epoch is now -1. Listing dead nodes as brokers would cure that too, but administration tools ask every listed broker.

## Old users after a restart

A node that restarted accepted logins from its stored catalog while it was still fetching the revocations that it had
missed. It now admits none until the catalog is current or the metadata group has been down for 3 s. At first
`/metrics`, the status and `group recover` were exempt, because a node without any catalog needs them. The exemption now
starts only after those 3 s, and only while no other node leads the metadata group.

## Tests

Each of these was seen to fail with its fix removed.

| Test | Package |
|---|---|
| `TestLeaderWithAnOldCatalogAppliesTheNewSettings`, `TestNewSettingsAreNotConfirmedWhileAGroupIsUnreachable`, `TestOneWrongClockDeletesNothingEarly` | `internal/sim` |
| `TestRetryAcrossNewGroupsIsWrittenOnce`, `TestRetryOfABatchWhoseKeysWereSeparated`, `TestProducerWithoutAKeyStaysInItsPartition`, `TestOldCatalogAdmitsOnlyDiagnosisAndRecovery` | `internal/httpapi` |
| `TestDeletionIsNotConfirmedWhileAGroupCanCommit`, `TestConfirmedDeletionLeavesNoMajorityAfterAPowerLoss` | `internal/sim` |
| `TestGroupsAreNotAddedDuringAnUpgrade`, `TestPartitionOfTwoNodesConfirmsNoDeletedTopic`, `TestDeposedLeaderConfirmsNoDeletedTopic`, `TestCatalogCheckWaitsForWhatTheLeaderHasCommitted` | `internal/node` |
| `TestOffsetsExpireByTheClusterClock`, `TestNoLoginUntilTheCatalogIsCurrent` | `internal/kafka` |

## What a partition or a recovery leaves open

| Case | Fixed | Why the rest stays |
|---|---|---|
| An unconfirmed deletion | Repeating it answered "not found", which a script takes for success. It now waits again | A cut-off majority cannot tell a deletion from an outage of the metadata group, during which it must commit |
| A revocation and `group recover metadata` | The command succeeded while a running node lacked it. It now waits for every replica that is in step | A survivor that was away has the same disk with and without the revocation. Disabling all users after a recovery would stop every healthy group's clients |
| A local read on an isolated node | Nothing | The node receives the same messages, none, with and without a deletion, and local reads are promised to need no leader |
