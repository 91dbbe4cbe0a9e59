# Backup and restore

## Problem

A copied data directory is not a backup: nodes treat it as a rollback, it holds three copies of everything, and it fits only
the same nodes. Consuming the topics loses offsets and producer state.

## What is copied

| Option | Why not, or why |
|---|---|
| Fetch through Kafka | Decompresses every block; has no append times, digests or named producers |
| Copy segment files | Compaction and retention replace them during the copy, and replicas have different ones |
| Join each group as a learner | A slow or stopped backup would hold back tombstone purges |
| **A checkpoint, then blocks by offset** | That is what a replica catches up from. The node keeps nothing, so the command can die at any time |

The data goes from each leader straight to the command, because a relaying node's link would carry it twice. Reads use the
class and the response size of a consumer's replay, so there is no new pacer.

Nothing is pinned, so the copy has to detect each conflict:

| Conflict | Detection | Reaction |
|---|---|---|
| A block was compacted against records beyond the snapshot | Its compaction point | A new snapshot, keeping the chunks |
| A tombstone was purged after its key was copied, and before it was | The purge point is above both the next offset and a chunk's clean point | Copy the group again |
| A recovery has reused offsets | The stored term history | Copy the group again |
| A producer run was merged, perhaps with later evictions | Its name is gone | A new snapshot; the newest runs are copied first |
| Retention, or a new term | The read is refused | A new snapshot |
| A topic gained groups, and a snapshot knows the new count | The catalog is read again | Copy the new groups too |

A copy that is slower than a group's appends never reaches the end of the latest snapshot. The first answer was to fail, which
left every other group without a backup. Pinning segments would let a backup fill the disks. After three such snapshots the copy
now keeps its end offset and skips what retention has deleted; the restore raises the log start to match. The group can end up empty.

Following compaction exactly would copy a compacted topic whole at each run, and never following it grows without bound. A group is
copied again at twice its stored size. The first version added a file per group and run, which is 17 million a year for 2,000
groups backed up hourly; a small last chunk is now extended instead.

## Restore

| Option | Why not, or why |
|---|---|
| Write data directories offline | Needs a shell on every node, and a second implementation of placement |
| Recover each group as a sole voter, and let it grow | Appends are acknowledged on one disk meanwhile |
| Stage files, then publish the topics | Needs its own cleanup and progress state on each node |
| **Create the initial voters from the checkpoint, one first** | Its gaps are the durable progress. The others elect it and backfill, and a majority is needed from the first append |

- Group IDs stay, because committed offsets name them. A later recovery of the catalog therefore counts generations from the restored IDs.
- Terms skip a generation, as in a recovery, so producers whose later appends were lost may continue.
- The purge point is reset. Otherwise the filled replica could compact and purge between a follower's copy of a key and of its tombstone.
- Producer IDs needed no change: each process starts a 48-bit counter at a random value under the day's prefix, so a restored cluster
  is as unlikely to repeat an ID as a restarted node.

## Measurements

`go test ./test -run xxx -bench Backup -benchtime 1x`: 24 groups of random bytes, from 3 nodes to 4. One run on a shared 32-core
machine with a load average above 30, and one disk for all nodes and the backup, so these show only the order of magnitude.

| Data | First `create` | After 100 MB more, with all checksums | `restore`, with verification and replication |
|---|---|---|---|
| 2.15 GB, 1 replica | 5.4 s | 0.9 s | 4.9 s |
| 1.05 GB, 3 replicas | 2.9 s | 0.4 s | 6.8 s |

Not measured: append latency during a backup under the lab's limits. Not done: encryption, object stores, restoring single topics, and
spreading one backup over several machines.
