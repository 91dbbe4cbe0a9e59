# Stale copies, and one definition of a durable majority

## A removed replica served backfill

A receiver addressed a source by node and group. A node that had missed its removal, and was then added again, answered
from the old replica. The purge point had not waited for that replica, so a deleted key came back for good.

| Option | Outcome |
|---|---|
| Pull from voters only | No new field, but a learner can hold the only copy of a range |
| A source serves only while it has a live leader | A member with one broken link stops serving, and a deposed leader proves nothing |
| Refuse blocks that are less compacted than the purge point | Misses a recovered group, whose offsets hold other records |
| **Queries and requests name the member's replica ID** | Chosen. IDs are never reused, and the receiver's membership is at least as new as its purge point |

The ID is a trailer where a chunk has its blocks, which 0.2.0 ignores, so it needs no cluster version. The first two
options remain as the rules for a peer of 0.2.0. A stream also ends when its source leaves the membership.

## A returning node served a deleted topic

Waiting for `IsCatalogCurrent` was the first idea. It is wrong: with no link to the metadata leader, a node trusts its old
catalog after 3 s. A replica now answers an unconfirmed read only once a leader has addressed it in this process. That costs
little, since it needed a majority of witnesses already. The survivor of a majority of lost disks is exempt, so it stays
readable before a recovery.

After a pause, a leader's message proves nothing, because it may have waited in a socket. Reads then wait for one round
trip to the metadata leader, and proceed after 2 s without an answer. A lease would also cover a node that is still cut off,
but local reads are promised to need no leader.

## Four ideas of "safe"

| Decision | Used | Fault |
|---|---|---|
| Leaving a joint membership | The held index | Kept the index of a voter that had since lost its disk |
| Deleting quarantined data | Kafka's ISR | Counted a leader with a gap |
| `safe-to-stop` | A majority within 1,000 entries, and one complete copy | The runbook also uses it before a disk is discarded |
| `/readyz` | The replicas placed on the node | A group that moves away still counts on the lost replica |

All now derive from `getHeldIndex` in `raft/durability.go`, as does the removal of a complete learner, which had no check.
The quarantine asks leaders, each confirmed by a read round, because a flag in the announcement can be 5 s old.
`safe-to-stop` takes the index of a second ago, since under load the slower follower never holds the newest one.

A wiped node cannot know which groups it belonged to, and after another restart not even that it was wiped. So every boot
waits for one announcement of each group. A group whose nodes are all down is exempt, or one dead node with an
unreplicated topic would keep every restarted node from becoming ready.

## Why the simulator missed them

It never checked who answers a read or what readiness implies; both are checks now. Its data loss has one victim at a time,
which hides the quarantine's fault, and the backfill needs six steps in order. Those two are directed tests.

## A second process confirmed a deletion

Seed 41428 of a089677, the only failure in 100,000: two processes ran as one node, with different incarnations. The one without the voter
confirmed a topic's deletion, as the third of five nodes. The other later formed a majority with the two that had been down, and the deleted
group answered reads.

The metadata leader knows voters only by node, so the reply now says whether the process has itself removed all of its node's voters. If not, it counts
only once every node of that group has replied. Refusing outright would reserve the name forever after a wipe. The knowledge is not stored, so a node
that restarts before it confirms also gives the weaker reply. The cost: if another voter is down at that time, the name stays reserved until it is
back or decommissioned.
