# Elections, membership and lost disks

## Liveness per pair of nodes

Nodes that share a group exchange a heartbeat every 100 ms, others every second. A link is alive only if each side
hears the other, so a one-way partition looks the same from both ends. A group's own heartbeat runs once a second,
for all groups on the same tick, and only catches a node that is alive without this replica.

A process that was paused adds its pause to its peers' last-heard times. Without that, a 700 ms stall of one node
would make it call every peer dead.

## A starved host

"Lost majority" had been seen on overloaded hosts. Saturation alone does not cause it: six nodes and the load generator on one or two
cores changed no leader, and neither did three nodes beside 150 busy loops on two cores. It takes processes that get no processor for
0.5 to 2 s at different times, which `nice 19` beside a few busy loops does. A node excused only its own pause, so it called a peer dead
that was waiting for the same processors.

A node now extends the peer timeout and the WAL's stall timeout by 12 times its recent loop delay, up to 4 s, and the group timeout by four times
as much. The delay decays with each timer, so the usual failover time returns about two seconds after a single pause.

| Three nodes at `nice 19` on two cores for 30 s, leader changes | 6 busy loops | 10 | 16 |
|---|---|---|---|
| Before | 103 | Not run | 127 |
| Longer peer and disk timeouts | 0 | Not run | 66, by the group timeout |
| Longer group timeout too | Not run | 0 | 100 |

These are single runs. With 16 loops each thread has about 0.2% of a core, and WAL writes wait for more than 5 s; that remains a failure.
Eight of the 103 were transfers for `overload`, to a peer whose last heartbeat predated the starvation. A heartbeat older than 300 ms now
shows no headroom.

The peer's reported delay is not used. It includes its disk, and a node with a slow disk that then loses power must not take 5 s to replace.

## Ranked candidates

Voters campaign in member order after the lost leader, 70 ms apart, and 300 ms later for each of a gap, a
quarantined node, and a node that is overloaded or unfit now, which counts as quarantined too. A voter whose log is ahead of a pre-vote's does not wait for its rank, because that candidate may be
unable to win. Vote requests wait for the candidate's disk. Sending them at once would save one fsync, but a
candidate that crashes, loses unsynced entries and campaigns in the same term again could count a vote that was
granted for its longer log.

## A planned leader after a restart

Twelve servers lost power one after another within 9 s. After their restart they led 0 to 359 groups each, and kept them for a minute. Ranks had no effect:
a starting replica takes the longest log as its vote floor, so the voter that stopped last wins.

| Option | Verdict |
|---|---|
| The winner hands over at once | Two leader changes within a minute |
| Longer rank intervals | A shorter log still cannot win |
| All voters derive one planned leader, which fetches the longest log first | Chosen. The fetch existed for isolated holders, and no message changed |

The planned leader is the first initial voter, or one chosen by the group's ID after a membership change, among any preferred nodes. It skips the 300 ms by which all
restarted nodes postpone their campaigns, which pays for the fetch. The others wait for up to 1 s, but only if it has answered their poll and lacks at most 4,096 entries.

In virtual time, with six servers that lose power 1 s apart, the 48 groups went from 0, 6, 11, 10, 11 and 10 per server to 8 each. The last leader took 460 ms either way.
The costs are a leader that may have a gap until it has backfilled those entries, and about 0.7 s more for a group whose planned leader has an older gap or fails meanwhile.

### A planned leader with a slow disk

The plan ignored the disk, so a node that returned with syncs of 50 to 850 ms won its share and kept it for a minute ([audit.md](audit.md)). Nothing showed that disk in time:
all restarted nodes have the same low priority, overload takes 1.2 s of writes, and the reported delay is a smoothed mean that starts at 0.

| Option | Verdict |
|---|---|
| The slow node declines by itself | Not built. The others would still wait for it, and it would still win with the longest log |
| Time the first write from the event loop | Rejected. With 2,000 replicas on tmpfs it read 16 to 20 ms for writes of under 0.1 ms, because the loop was opening the stores |
| **The reported delay is at least the fastest write since the start** | Chosen. A boot is durable before it is announced, so the first heartbeat has one sample. No message changed |

A voter is skipped if its delay exceeds the latency target and a majority is five times as fast. Another becomes the planned leader and fetches its log. Equally slow disks keep the plan.
Half the target, which defines a slow sample elsewhere, was not used, because one write decides here.

In virtual time, a server with writes of 60, 100 or 850 ms led 0 of 48 groups, with the shortest logs and with the longest, and the others 8 to 11. The last election ended after 0.6 to 0.8 s at 60 and 100 ms,
and after 1.8 and 3.7 s at 850 ms. With three processes that were killed together, and syncs of 108 to 749 ms on one, it led none of 9 groups in 4 of 4 restarts. Before, it led 3, 0, 0 and 4.

A disk that becomes slow only after its first write is not skipped. Its groups leave within their minute only if they [get no append](retry-storms.md#a-group-that-gets-no-append-leaves).

The plan also needs starts that are close together. With three processes started 0.3 s apart, the last was absent from the others' first poll in one of two restarts, and they led 1,335, 666 and 0 groups.

### The loss of a rack

The loss of a rack needed no change: the four survivors led 12, 14, 11 and 11 groups. On the 12 servers they led 59 to 319. The lowest had given its groups away for overload just before, and
then won few elections, as did one other node. The low priority of an overloaded node would explain that.

## A pre-vote that arrives early

In the comparison's rack cell, the p99 of the second of the kill was either about 50 ms or 160 to 180 ms. **Wrong guess:** the confirmation of the
catalog before a new client's Metadata. Those requests did take 120 to 180 ms, but other nodes answered at once and did not know the missing leaders either.

The client's timeline and the nodes' logs of six kills showed the cause. In two, all survivors saw each killed peer as down within 1 ms of each other, and the client
had every new leader after 91 ms. In four they differed by 4 ms, which is one redial, and some groups took 172 to 213 ms. The voter that still had a
leader dropped the pre-vote, and the candidate repeats it only after 60 to 120 ms.

A voter now keeps the latest such pre-vote, and handles it if it loses the leader within 60 ms. The network could have delayed it as long, so no safety argument changes.
A shorter retry was rejected on paper: it would multiply the messages of an isolated replica. Six kills each, in turn, at 30,000 appends/s on a contended host:

| | Client knows all 66 new leaders, ms after the kill | p99 of that second, ms |
|---|---|---|
| Dropped | 221, 218, 221, 86, 226, 208 | 112, 163, 151, 70, 112, 106 |
| **Deferred** | 85, 88, 134, 90, 105, 89 | 73, 71, 87, 81, 96, 75 |

Most of the rest is the kernel's: the killed processes took 68 to 91 ms to exit, and their sockets closed near the end of that time.

## The one-minute rule needs no replicated clock

Only a leader transfers voluntarily, and its own election is the group's previous change. Its monotonic clock is
therefore enough. The replicated history (eight changes, with reasons) serves reports, and tells a first election.

## Checkpoints are pipelined

The plan was a third follower state that pins the tail until the checkpoint is acknowledged. Instead, entries follow
the checkpoint at once on the same connection. If it was lost they are rejected, and the leader sends another.
A timeout would have resent checkpoints to a follower with a slow disk, giving it a new gap each time.

## Membership

- A replica is a node, an incarnation and an ID. The group's leader replaces a replica whose node reports a new
  incarnation by itself, so a wiped node is rebuilt while the metadata group is down.
- Removed members never receive the entry that leaves the joint membership. Otherwise one of them could have the
  longest log and no vote in it. They learn of their removal from the leader's announcement of the committed membership.
- A leader that is being removed transfers first, and its successor leaves the joint membership.
- Each learner that is in step replaces one voter, dead ones first. Waiting for all learners would let one
  unreachable target block the repair of a wiped replica.

## Rollback detection

The protocol has the starting node ask its peers for their records. Here the starting node sends its boot history
and the *peer* judges it, dropping every frame of a boot that it has not accepted. One message does both, and a
contradicted node cannot be heard even if it ignores the answer. The history lives in the WAL, whose files are
recycled, so a node can start on a full disk. It is announced only once durable: a boot that peers knew and the disk
did not would look like a rollback.

Every frame carries the sender's durable WAL sequence, so a leader has always witnessed what it counted. That
also catches damage to the very last record, which recovery alone must take for a torn write. Witnesses reach the
disk within a second, not before the frame is used.
