# Appends to thousands of groups

This continues [aged-syncs.md](aged-syncs.md).

## Problem

Two collapses were known. Appends to all of 20,000 groups failed from about 35 s on, at only 2,000 appends/s. And a sustained overload of slow disks had once fallen to tens of
acknowledgements per second, with no record of its workload.

A replica whose oldest WAL record is a whole target behind writes a new base. Up to 16 KiB of unsynced batches are copied into that base, which saves a sync. The target grew with the
bases' state, but not with those copies. Once the copies of all replicas exceeded the target, one round of them advanced the WAL by a whole target, and made the next round due.
The WAL then filled without any append. Admission answers a full WAL by refusing appends, which removes none of that work.

One node of three, in virtual time, with 20,000 groups, 2,000 appends/s of 1 kB, a memory limit of 4 GiB and a fast disk:

| Until | Unsynced, MiB | WAL; its target | Backlog | Acknowledged/s |
|---|---|---|---|---|
| 20 s | 40 | 68; 67 | 1% | 2,000 |
| 30 s | 60 | 96; 68 | 37% | 1,968 |
| 35 s | 60 | 233; 67 | 100% | 415 |
| 40 s | 58 | 317; 67 | 100% | **0** |

The same cause gives tens of acknowledgements per second on a slow disk; see the table below. Whether it was the earlier report's cause is unknown.

**Wrong guesses.** [aged-syncs.md](aged-syncs.md#what-stands-in-the-way) suspected that bases are copied too slowly. Faster copies would only have filled the WAL sooner.
Time, producers and compaction alone caused no collapse:

| Overload of the unchanged code, single runs | Goodput |
|---|---|
| Real processes on 8 cores and ext4 on disks of 12 MiB/s: 640 groups, 2,200 producers, 15,000 appends/s for 127 s | One node's WAL took 9 to 10 MB/s at first, 6.2 at the lowest, and 8.1 to 8.8 in the last 30 s |
| Virtual time, 4 MiB/s, 640 compacted groups, 260 s | 2,760 to 3,000 appends/s, and 2,290 to 2,580 once compaction ran |
| Virtual time, 12 MiB/s, 640 groups, until short free space ended the deferral | 2,200 appends/s, and then 540 to 1,400 |

## Options

| Option | Outcome |
|---|---|
| Sync instead of copying once the copies are large | 20,000 syncs per target of 10 s. Not built |
| A target of at least three times the batches that would be copied | Ends the collapse. But the target falls as replicas grow beyond 16 KiB, just when they need syncs: in the slow run below, the backlog was 100% again after 100 s |
| **A target of at least three times the replicas' unsynced bytes, each counted up to 16 KiB** | Chosen. Copies are at most about 40% of the WAL's writes. Below 270 replicas with appends, it changes nothing at the default memory limit |
| Keep the target at 51 MiB while appends wait, instead of 4 s of writes | 800 groups on 4 MiB/s without deferral, from 20 to 90 s: 766 appends/s against 750, but between 439 and 1,115 against 671 and 782. Not kept |
| Postpone the syncs after 30 s while the disk is congested, for up to 5 minutes (the commit "Postpone the syncs of quiet replicas while the disk is congested") | 5% in virtual time and 4% on real processes, in single runs. Retention would be later by as much, so it was removed |

**The cost** is a longer WAL, and so a longer replay: up to 48 KiB for each replica with unsynced batches, and at most three times the memory for them. It settled at 390 to 400 MiB for 20,000 groups.

## Results

Single runs. "Before" is 68409b15.

| Workload | Before | After |
|---|---|---|
| The 20,000 groups above, in virtual time | 0 appends/s at 40 s | 2,000 in every 5 s for 105 s, with the second option |
| The same on real processes with two cores each, on tmpfs, for 70 s | [Appends failed](aged-syncs.md#results) | None failed, and the worst p99 per 5 s was 29 ms |
| Virtual time: 2,500 groups, 64 MiB of memory, disks of 1 MiB/s, 2,000 appends/s offered; per 10 s from 30 to 80 s | 52 to 218 appends/s, with a mean of 103 | 199 to 328, with a mean of 272 |

The last two runs of the new code also had the postponed syncs.

`bench/idle/run.py --topic-groups 20000 --steady-seconds 45 --phase-seconds 15` now finishes and reads back every record; no earlier run had. One run, on the same cores and with the final code:

| Phase | Worst p99 per 5 s, ms | |
|---|---|---|
| Steady | 19 | 47 to 55% of a core per node, and 724 MiB resident |
| After a SIGKILL | **1,614** | Every group had a leader after 2.1 s |
| After the restart | **901** | Ready after **52 s**. Most of its replicas had missed an append; where that time went was not measured |

`rack_restart_slice` ran once per build on 12 cores, with this change and [the limit of lagging groups](slow-followers.md#groups-that-lag). It was in step after 9.6 s, against 9.7 s without them.
The p99 per 5 s from the restart on was 53 to 107 ms, against 62 to 105 ms; the generator's own lag reached 26 ms.

## What stands in the way

**A sync has a fixed cost, which thousands of groups cannot amortize on a slow disk.** With 5,000 groups, 2,200 producers and 15,000 appends/s on ext4 and disks of 12 MiB/s, one node committed
2,000 to 2,900 appends/s before any sync. In the first round of syncs, which creates two files per replica, that fell to 400 (before) or 650 (after) for part of about 35 s. It then rose to 1,300 to 2,000,
with the event loop 90 to 100% busy on the 8 cores that all nodes and the generator shared. During that round, the flush and the WAL each wrote about 3 MB/s. The other half of the disk's time
probably went to the file system's metadata and to small requests; that was not measured.

Each round syncs every replica for about 40 kB. A longer WAL would amortize more, but 240 MiB already take 20 s to replay on that disk. Segments that groups share would need a new format.
`TestOverloadOfManyGroupsKeepsHalfOfItsGoodputDuringTheirSyncs` shows the fall at a small scale.
