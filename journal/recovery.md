# Recovery from several survivors

## Problem

`pacelog group recover` kept one replica. Gaps are normal here, so the longest log may lack a range that a shorter one
holds. The command chose between losing the gap and losing the tail, and then deleted the other survivors.

## Filling the gaps

| Option | Why not, or why |
|---|---|
| Recover, and let backfill fill the gaps | The new leader's announcement removes the old replicas, and releases the quarantine |
| Backfill first | It reads only running replicas, and only committed records. A follower's last acknowledged entry is usually above its commit index |
| **Copy the ranges into the chosen replica's segments first** | Any survivor can supply them, from segments, WAL or uncommitted entries. Progress is durable, and nothing else changes until it ends |

The longest log is now always the source. Each survivor reports where its terms start, and may supply the offsets
below the first difference. Segments without a WAL have no terms, so they supply nothing beyond the start of a later
recovery. The dry run makes the same plan, so the ranges that it calls lost are exact.

## Reading past damage in a WAL

Recovery replayed a quarantined WAL like a start: from the release point to the first damage. One flipped bit lost every
later record of every group that was not in a segment yet. A node whose segments were lost also declared records lost
that it had written seconds before, because a base had released them. They were still in the files.

| Option | Why not, or why |
|---|---|
| Skip the damaged write, and stop a group at its first record that does not fit | Saves only the groups that had nothing in that write |
| Resume a group at its next base | A group's last base is usually before the damage |
| Fill the lost indexes with empty entries | A lost checkpoint or base can stand for any number of them |
| Use released writes at every start | Changes the normal start, for gaps that backfill fills anyway |
| **Read the whole ring, and move the log's end to the next intact entry** | The lost batches become an ordinary gap, which segments and other survivors fill, and the dry run names |

- A base inherits the earlier batches whose term it has at their offset, above the purge point, up to twice the WAL's limit.
- A running node overwrites its oldest write about once a second, which would invalidate each dry run. So the file that is
  being overwritten is left out, and these ranges are the last choice of a plan and its first copies.
- The running digest after a lost batch is unknown. A computed one would contradict the blocks that fill the gap.
- Uncommitted entries before the damage stay, as in any recovery, unless the lost write held an election. The first version
  dropped them then on a sole voter too. `TestDamagedWALWriteLosesAtMostItsOwnRecord`, which damages each write in turn,
  showed that this lost an acknowledged record.
- The start of a term in a lost write is not restored, so other survivors fill that gap only up to the election.
- The catalog still ends at its first lost entry, unless a base follows: a copy with a gap would be refused, and a single
  node could not be recovered at all.

Not done: the files' order without the manifest, and reading past an I/O error.

## The state of lost entries

Filling a gap restored its records but not what their entries had done to the replicated state, so a retry of one was
written twice. Retention offsets, stored settings and the group count could be lost in the same way.

| Option | Why not, or why |
|---|---|
| Copy the lost entries from a survivor | It keeps only its tail as entries |
| Take the survivor's state whole | It lacks the source's newer entries, and may hold entries that were replaced |
| Read the batch headers in the segments | They hold neither an owner nor a producer's name. Used in addition. A first version read only the newest 64 MiB, and duplicated older retries; the bound is now the newest 100,000 producers; the producer's next append sets the owner |
| **Merge each survivor's state, cut at the end of the shared log** | Offsets order the remembered appends of both. Only producers that appended after the first lost entry are sent |

The first merge joined the two windows and computed the count of written sequences from their distance. That counted a
batch which neither side had as written. The merge now replays the remembered appends through the code that applies entries.

## A gap that no replica can fill

With one disk lost, a gap on the second replica and a damaged block on the third, the group kept its leader, so the
command declined. Reads and compaction stopped at the gap, and a leader with a gap had no size bound.

| Option | Why not, or why |
|---|---|
| The usual recovery, from the leader | The majority is alive. If the leader stopped before announcing the new generation, the others would elect, acknowledge, and be deleted later |
| Give up the range automatically | A stopped node or a backup may hold it, and nobody would learn of the loss |
| Compact beyond the gap | Correct for records that held ones replace, but the store has one compaction point, and readers still stop |
| **Fill from all survivors, and write an empty block for the rest on the leader** | No term or membership changes. The other replicas backfill that block |

Until then the leader has a follower's size bound. Its own would refuse appends during an ordinary catch-up, which adds
a whole log to an old one.

At first a voter that returned after its data was given up kept the records, so replicas differed. Committing the lost ranges
would need a new entry kind, and a way to cut intact ranges from a store. Instead the leader removes the unreachable members
before it writes the empty block, so each returns as a new learner. It removes one per entry, without a joint membership:
leaving one requires a majority that holds every record, which the gap prevents.

Siblings: a damaged block of a quarantined copy was planned again at each attempt, because its gap was never saved. A copy
from before a purge could bring back deleted keys; it is now the last choice, and the dry run says so.

## Undetected damage in the source

The other survivors were deleted before anything had read the source's files, so a damaged block lost records that they held.

| Option | Why not, or why |
|---|---|
| Keep the old copies until a majority holds the group | No downtime, but a removed replica has no WAL, and so no terms to prove its history |
| Verify in the dry run | The command plans twice, and each plan would read everything |
| **Verify on the node, just before the recovery** | The plan lists what the others hold, so one pass finds and fills the damage. If none holds it, the recovery stops, and the next dry run names the loss |

The group stays down meanwhile: 100 s for 10 GB at 100 MiB/s, and three hours for a node's terabyte. A sole survivor skips the pass.

## Survivors that run but have not answered

An audit run on a starved host recovered 32 groups without a survivor that connected 34 s after its start. Both ends
abandoned a handshake after a fixed 3 s, and the next attempt began from nothing, so a slower peer connected only by chance.
The witness exchange is not involved: a peer counts as up before it. The dialer now doubles its timeout with each failure, up to 24 s.

Seconds until a restarted node was up at its peer, three runs each, on a shared 32-core machine. Each delay varied by 30%.
The original load was not repeated.

| Fault | Fixed 3 s | Doubling |
|---|---|---|
| A proxy delays each new connection by 2 s | 1.5, 1.9, 1.9 | 1.9, 1.9, 2.0 |
| By 4 s | 6.2, 15.0, 24.4 | 2.8, 2.9, 3.5 |
| By 6 s | Not within 45, after about 100 connections each | 6.6, 6.6, 7.7 |
| One process runs for 20 ms between stops of 4 s | 4.5, 4.9, 4.9 | 3.0, 4.4, 4.6 |
| Both, with stops of 2 s | 4.8, 7.0, 29.9 | 5.0, 6.2, 9.3 |
| Both, with stops of 4 s | Not within 45 | 9.2, 9.8, 26.5 |

No timeout makes the command safe, so it also has to tell a slow node from a lost one.

| Option | Why not, or why |
|---|---|
| Require the IDs of all lost nodes | Breaks the documented `--force` scripts |
| Use the transport's last dial result | It can predate the node's start |
| **Connect to the peer address of each node that has not answered** | The kernel accepts for a process that is stopped or still replays its WAL. A host that drops packets costs 1.2 s per request, and counts as lost |

A live node whose answer failed, and a replica whose segments were not open yet, were also taken for empty. The command
waits 10 s for all three kinds, and then refuses. The simulator has no handshake, so this is tested on sockets and processes.

## Backfill after a recovery

A learner's node could still hold the old replica, with other records at the same offsets, and answered for it.
`TestBackfillAfterRecoveryIgnoresAnOldReplica` fails without the fix. A replica ID in each backfill message would
have changed the peer protocol. Instead, a recovered group takes only voters as sources: a replica becomes one only
after it has been in step. A new replica also opens its store only once the blocks received for its predecessor are gone.

## Forgotten groups

A recovered catalog can predate a topic whose replicas still run. Nothing on their nodes names the topic or its
settings, and a default retention would delete records, so adoption is a command that takes both.

The first design split the catalog's record of skipped IDs around each adopted or deleted group. Rewriting that record
lets compaction move it behind later ones, and then a prefix of the log counts the remaining groups as deleted. A new
record kind would stop nodes of version 0.1.0. The exceptions are therefore appended under a new key of the existing
kind, which that version reads as an empty range.

## The largest WAL payload

A payload above 256 MiB was refused, and retried for ever. Bases were saved without regard to the queue, and the base of
a recovered replica holds every batch that its segments lack. Splitting a payload would break the atomicity of a base
and of the node's state. Instead, bases wait while the queue is full, and the limit is 2 GiB, above the 640 MiB of
unsynced batches that a node can hold. A larger payload stops the node, which has acknowledged nothing of it.
