# Consumer groups

## Problem

Committed offsets must survive the coordinator's failure, a commit must never be acknowledged before it is
durable, and a consumer must never be handed an offset older than an acknowledged one: it would process
records twice. A former leader does not know at once that it has been replaced.

## Where the state lives

| Option | Outcome |
|---|---|
| In the catalog | Rejected without building it. Every node would apply every commit, and consumers would stop while the metadata group is down |
| A new replicated state machine in `replica` | Rejected without building it. It needs its own checkpoint and catch-up |
| A compacted topic, read into memory by the leader of each of its groups | Chosen. Replication, compaction and backfill exist already, and the coordinator uses only the node's public calls |

The records have Kafka's formats. `compaction.retain.bytes` is 1 MiB instead of 2 GiB, because a new
coordinator reads the whole log before it answers. There are 16 groups, not Kafka's 50; neither number was
measured against the other.

## Rules, and the failure that each prevents

| Rule | Without it | Test |
|---|---|---|
| Memory belongs to one term and is loaded after a linearizable lookup | A new leader loads before it has learned the commit index, and misses acknowledged commits | `TestGroupSurvivesACoordinatorChange` |
| Every write carries `RequiredTerm` | A node that lost and regained leadership accepts a commit that it validated against an old generation | |
| Memory changes only after the commit, in the order of the writes | A refused commit is served | `TestOffsetIsNeitherAcknowledgedNorServedBeforeItCommits` |
| A closed shard acknowledges nothing, not even a write that succeeded | Its replacement may have loaded the log before that write committed, and would serve the older offset | The same |
| OffsetFetch confirms the term with a majority first | A replaced coordinator serves old offsets. It costs one round trip per rebalance | `TestDeposedCoordinatorServesNoOffset` |
| An offset records its log group's ID | A topic that is deleted and created again inherits offsets, and consumers skip its first records | `TestRecreatedTopicHasNoOffsets` |

Heartbeats are not confirmed. A member that talks to a replaced coordinator can keep fetching, but it cannot
commit, and that coordinator steps down within the election timeout.

The log group's ID was chosen over the topic's ID because group IDs only grow: a catalog that lags can tell
"deleted" (below `NextGroup` and missing) from "not known yet". With topic IDs, a lagging coordinator would
report no offset for a live topic, and the consumer would reset.

The append timeout is one minute although the request waits 5 s. With a short timeout, a write of unknown
outcome could commit after memory had dropped it; a tombstone would then take effect at some later failover.

## What the comparison with Kafka 4.4 found

DeleteGroups directly after the last LeaveGroup got `COORDINATOR_LOAD_IN_PROGRESS`, because the record of the
empty group was still in flight, while Kafka succeeded. It now waits for earlier writes. No other answer about
consumer groups differed.

## Simplifications

- Deadlines are checked by one scan every 100 ms instead of a timer per member. Sessions last 6 s or more.
- One mutex per shard, released while a write commits, so commits of one consumer group overlap.
- A member that holds an ID from `MEMBER_ID_REQUIRED` but has not joined does not delay a rebalance, as it does in
  Kafka. It starts another one when it joins.
