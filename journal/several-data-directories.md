# Several data directories per node

## Problem

A server with several disks needed RAID, or one node per disk. Shards share one WAL ([shards](shards.md)), so the WAL stays on one disk, the *primary*.
The segments are nearly all of the bytes, and all of a catch-up's writes.

## Where a store lives

| Option | Verdict |
|---|---|
| A whole store on one disk, as in Kafka | Not built. A hot group fills its disk on every node at about the same time, so appends fail beside free space unless a live store can move. That means copying it, and closing it under the flush, compaction, readers and the producer store. A group could not exceed a disk, and quarantine, reuse and recovery would each need to know disks, because they rename stores and files. |
| Symbolic links from the primary to files elsewhere | Not built. Renames stay atomic, but orphaned targets need a collector, and the loss of the primary loses every name. |
| Files striped over the disks | Not built. A job could not be charged to one device before it runs. |
| **One tree over all disks, and a target disk per store** | Chosen. A store changes its target by sealing its files, and copies nothing. Recovery, reuse and the quarantine did not change. |

Only numbered files of data groups leave the primary. The catalog's did at first, but one with a gap cannot be recovered, so a single node would have been lost with any disk.
A store never replaces one by name, so no rename has to be atomic across disks, except that of a whole store in a recovery. It gets an intent file.

The costs:

- A lookup tries the disks in order, and a directory's sync covers each disk that has it.
- A store's earlier files may be on another disk than its target. Its reads are then charged to the wrong scheduler. That harms appends only on the primary, so a store that
  has had files there keeps its reads and compaction on the primary's scheduler until a restart finds none. Files that a rebuild reuses escape this rule until the next restart.
- Stores are balanced by their number per usable byte, not by their traffic. Free space corrects that, but bandwidth is even only with many groups.
- A failed disk may hold a part of any store.

## A lost or older disk

| Option | Verdict |
|---|---|
| Its ranges become gaps, and the node keeps voting with its WAL | Not built. It is right for a lost disk. An older one could bring back a key whose tombstone the others have purged, and no peer can contradict a current WAL. That is reasoning only: two scripts with the check disabled did not make the key return. |
| **A new incarnation, for both** | Chosen. It is the path of a damaged WAL, and reuse takes the surviving files by renaming them. Groups with one replica need `group recover`, even if they lost nothing. |

A recovery from such a quarantine did not return the key either, because the manifest on the primary lists the older segments as replaced. Their offsets count as lost (`TestRecoveryWithAnOlderSecondaryReturnsNoDeletedKey`).

An abandoned secondary has since [taken the first option](bugs/bug-abandoned-disk-stops-intact-replicas.md).

A missing directory is refused rather than rebuilt, because the usual cause is a mount. The flag that abandons it takes the directory's ID. A boolean that stayed in a unit file would hide the next failed mount.

The scripts failed for a reason. A compaction pass ends by saving the manifest, which is on the primary. `Open` lays the manifest's extents over the older files before it drops those whose files are missing,
so the replaced records become a gap and do not return (`TestReplacedRecordsDoNotReturnWithAnOlderSecondary`). What remains is a purge on the other replicas between a pass's last output and that save.

An older disk is noticed by a counter that is renamed on the secondary, and then on the primary, once a second. An exact check would add two directory syncs to every segment sync.
The first version did not sync the primary's rename, like the [marker](copies.md). A power loss could then take the witness back arbitrarily far, so it is synced now: one more sync per secondary and second on the WAL's disk.

An exact check would not save the records of a sole replica, which only the rolled-back disk had. It would replace a gap in some partitions, which reads and the status report, by a quarantine of all.
That was wrong, and the check [has since been built](bugs/bug-secondary-loses-its-last-second.md).

Earlier releases must refuse such a node. The identity's `format` is the cluster version, which is 2 on a node without a cluster, so the file's own version is raised instead.

## Full disks

The primary takes what no secondary has room for, so "the node is full" still reads as "the primary is below its reserve", and no peer message changed.
The exception is a disk that is added to a full node: while a secondary has room, a quarter of the reserve suffices for the WAL.
A store that leaves a disk seals its growing files. Otherwise 1,000 stores could write another 16 GB into a reserve of 1 GiB.

## A hung secondary

The rename also probes the disk. With a timeout of 15 s, `fsfreeze` of one secondary filled the WAL first. The longest gap between acknowledgements in that run, which had other faults too, was 8.4 s.
With 3 s, and no other fault, it was 0.7 s, and the slowest append took 1.3 s (6,000 appends/s, `memory-limit` 128 MiB, single runs).

That timeout alone took a slow disk for a failed one, and broke the one-minute rule in 2 of 150 seeds with slow disks. It now runs from the last write or sync
that the secondary has completed, and not while the probe waits for the WAL's file system, whose stalls the WAL shows.
The simulator's directories share that one, so only a unit test and `fsfreeze` cover the timeout. A separate disk that is merely slow for 3 s still moves leaders at once.

## Catch-up

Node 3 of three has one, two or four ext4 loop devices, each limited by the kernel to 50 MB/s of writes. It returns to 24 groups with about 735 MiB of incompressible backlog (Zipf 0.8),
beside 2,000 appends/s of 1 KB. The time runs from its start to `/readyz`, on six cores, three alternating runs each.

| Disks | Seconds | Limit of the fullest disk | Limit with an even split | p99 of the appends, ms |
|---|---|---|---|---|
| 1 | 16.3, 16.2, 15.8 | 16.4, 16.2, 15.9 | The same | 5.1, 2.0, 3.8 |
| 2 | 9.2, 8.5, 9.0 | 9.2, 8.6, 8.8 | 8.2, 8.0, 8.0 | 2.7, 2.8, 2.7 |
| 4 | 4.5, 5.1, 5.2 | 4.3, 4.8, 5.1 | 4.0, 3.9, 4.0 | 3.6, 3.3, 5.2 |

A limit is the allocated size of the stores afterwards, divided by the rate, so it is slightly too high. The fullest disk sets the time, which is 6 to 31% above an even split: stores are placed
by count, before their size is known, and one group fills only one disk at a time. Choosing the target by the backlog of each disk's scheduler would close that distance, at the price of more reads that are charged to the wrong disk. It was not built.

## Checks

On real processes with ext4 loop devices, under verified load: 16 kills, a block-level snapshot of one secondary, a lazy unmount, a frozen file system and a replaced primary lost none of 346,764 records.
The rebuild after the snapshot reused 129 MB and fetched 20 MB. One group took 755 MB on disks of 574 and 365 MiB without a refusal, filled both, and continued after a third was added.

Seed 2351 showed an older fault, with one directory: a failed `open` of the absent file `fenced` counted as a damaged one, so the quarantine looked empty until the next start. The file's existence is now checked.

A quarter of the simulator's seeds give the servers one to three directories. 600 further seeds with that forced on all passed.

The directed tests also ran with it forced. Nineteen failed, and the first guess was the recovery's renames. For those that were rerun, the cause was placement: each directory had counted as 1 TB, so the groups
were on other nodes than the scripts assume. With the shared file system counted once, only `TestNearlyStoppedLeaderYieldsToBusyFollowers` of them still failed.
Its leader moves as it should. Its followers' disks complete 25 operations per second, of which the probes of two secondaries take four, because the simulator's directories share one queue.
That follower's flush falls behind, commits stall for 3.5 s, and the test's last append, which has no retry, is refused as overload.

## Independent tests

A copy of the audit gave each node two emulated disks, and aimed each disk fault at either. `mixed`, `recover`, `salvage`, `forgotten` and `deferred-full` showed no violation.
Neither did starts with no free byte on either disk, rollbacks of a secondary by up to 0.8 s, or 14 crashes during a recovery's rename across disks. Read errors on all secondaries at once lost no record of groups with one or three replicas.

A sole voter with `delete.retention.ms=0` lost the last 0.3 to 0.8 s of its secondary 14 times, during compaction. The node noticed none as a rollback. Of 56 groups, 26 then had a gap, and refused
reads there. The others returned the latest value of every key.

- **A failed addition quarantined the node.** With no free byte on two disks, the start with a third wrote its list only to the new disk, created its witness, and then failed on the identity.
  The next start, without that disk, took the witness for that of an abandoned directory. A single node then needed `group recover`. The primary's list is now written first and must succeed, and the identity may fail.
- **The primary vouched for a secondary.** A read error counts as a bad sector if another page of the store is readable, and that page could be on another disk. A store would then have skipped all files of a disk
  with a passing error. Only a unit test showed it, because a node exits if a secondary is unreadable at its start. The other page is now on the same disk.
