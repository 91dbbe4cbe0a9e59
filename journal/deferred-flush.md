# Deferred flush

## Problem

Every incompressible byte was written twice, and a batch stayed in memory until its second write was durable. A burst
of random bytes therefore got 28% of the disk, and single 1 KB records stopped at 43,000 a second per node. At
100 MiB/s, a 1,000-byte value takes 1,156 bytes of WAL with its batch, entry and sector headers, so writing it once
permits at most 90,000.

All timings are from 8-core virtual machines with a block I/O cgroup of 100 MiB/s. Their host disks are shared: one WAL
write took 1 to 15 ms, depending on the machine and the minute.

## Designs

`BenchmarkWriteOnce` runs the storage work of each design on the real WAL and segments: 360 commits of 700 KB, without a
throttle, three runs. The direct designs exist only there, and could not truncate an entry that does not commit. Bytes are per
byte of values. A replay and a backfill source do the same reads.

| Load | Design | Bytes written | Syncs per commit | ms per commit | Bytes read | Read MB/s |
|---|---|---|---|---|---|---|
| 300 groups, 1 KB | Twice | 2.27 | 6.9 | 2.2 to 2.5 | 1.09 | 920 to 1,400 |
| | Straight to segments | 4.26 | 213 | 28 to 40 | 1.79 | 410 to 450 |
| | The same, from 32 KB per group and commit | 2.27 | 6.9 | 2.4 to 2.5 | 1.09 | 1,050 to 1,080 |
| | **References** | 1.20 | 7.0 | 2.4 to 2.7 | 2.38 | 43 to 58 |
| 300 groups, 70 KB | Twice | 2.09 | 5.4 | 1.6 to 1.8 | 1.02 | 990 to 1,340 |
| | Straight to segments | 1.18 | 12.2 | 2.6 to 3.0 | 1.05 | 810 to 1,010 |
| | **References** | 1.09 | 5.5 | 1.9 to 2.1 | 1.11 | 390 to 420 |
| 8 groups, 1 KB | Twice | 2.20 | 1.3 | 2.1 to 2.3 | 1.09 | 1,160 to 1,300 |
| | Straight to segments | 1.20 | 9.1 | 1.7 to 2.0 | 1.11 | 1,270 to 1,560 |
| | **References** | 1.13 | 1.5 | 2.1 to 2.5 | 1.20 | 330 to 370 |

Direct writes are as good for large batches and busy groups, and read and delete better. They gain nothing for a fleet's
small appends. References serve all three loads and read slowly, so they are used only while the disk is congested, and are
replaced afterwards, which moves another 2.1 to 2.3 bytes.

| Whole nodes, single records | Ordinary blocks | References |
|---|---|---|
| Backfill of 900 MB in 100 groups, two machines | 9.5, 9.6 s | 10.8, 12.7 s |
| Replay of 100 groups from 3 nodes for 15 s, one run | 3,115 MB | 1,252 MB |
| Space for 300 groups that retain 2.5 GB | Not measured | 4.3 to 4.7 GB |

Retained files are a prefix of the WAL's manifest, before a ring that keeps its size. Ending a deferral thus needs no
space and no write. Renaming files out of the ring was rejected: a crash leaves a missing file, and a full disk leaves no file for the
entry that would free space. References name their incarnation, so that a store can leave a quarantine unchanged.

## Results

| `long-burst`, three nodes, unlimited links | Goodput as a share of the disk | p99 from the first window without a backlog |
|---|---|---|
| 3d63ece, 20 s | 28% | Not measured |
| 60 s, during development | 78, 83, 85% | 18 to 24 ms |
| 30 s, final | 86, 86, 87% | 17 to 22 ms |
| 15 s on the lab's emulated disk, where each sync takes 1 ms of it | 68% | 18 to 23 ms |

Afterwards, the I/O scheduler gave materialization 16 to 20 MB/s of the emulated disk. In 450 s of `sustained` with three nodes on 24 GB, the
deferral ended at 6.7 GB per node, and the first files were freed 85 s later.

| `write-once`, one node, 5 minutes | p99 of the 5 s windows after the first |
|---|---|
| 3d63ece, 43,000/s, three machines | 9 to 35; 11 to 35; 10 to 145 ms |
| 3d63ece, 46,000/s, two machines, one minute | Seconds |
| 60,000/s, two machines, 40 s | 36 to 46; 46 to 134 ms |
| 66,000/s, one machine | 41 to 89 ms |
| 73,000/s, the same three machines | 27 to 88; 32 to 107; 12 to 149 ms, and 3 s in a trial that has since been removed |

So 1.7 times the rate is sustained, but not within 50 ms in every window. The disk has 13% left at that rate. The latency follows
the host's time per write, probably because of 340 segment syncs a second. On the slowest host, 73,000/s built backlogs of
seconds, with a rate that repeatedly fell by half.

With compaction, both versions held 40,000/s. Steps of 20 s up to 70,000/s had a worst window of 41 and 74 ms, but
compaction reads references at the disk's limit and fell behind, so no higher sustained rate was shown. Reading that
backlog took minutes, and on one machine the comparison of replicas timed out.

## What each change gave

| Change | Effect |
|---|---|
| Records of one write sorted by group | Not measured alone |
| Eight reads of a block at once | 38 to 42 MB/s became 43 to 58 |
| All groups materialized in one pass over the files | 3.5 bytes read per byte became 1.2 |
| WAL target doubled, instead of 1.5 times | 400 syncs a second became 340 |
| References and their syncs bypass the pacing | 100 groups at 76,000/s: p99 of 28 to 64 ms became 13 to 22. No clear change with 300 groups |
| Replicas take turns at deletion | Referenced data stayed at 3 GB. Before, it reached 10 GB, and the deferral ended after 200 s for lack of space |
| Queued writes become references when a deferral starts | The first window from idle: 130 to 930 ms at 72,000 to 76,000/s before, 105 to 420 ms at 73,000/s after |
| Reusing dead files, to avoid a journal commit per write (the commit "Try reusing dead WAL files") | No clear gain: 62 to 92 against 57 to 85 ms. Removed |

## Wrong guesses

- A deferral first ended on trial every 256 s, whatever the load. At 73,000/s that delayed appends by 3 to 5 s. Paced
  background writes now have to show the bandwidth first.
- It also ended when admission had cut the rate, in the middle of a burst.
- Compaction was expected to remove references, so a replica that waited for a pass was not materialized. In a long overload
  those replicas kept every file, and the copies of the others filled the disk.
- Eight failed reads in a row meant a bad sector. A reference block takes up to a hundred reads of another file, so the
  simulator's sporadic errors dropped intact data.

## Not done

Carrying unsynced references in the WAL's bases would remove nine tenths of the segment syncs. Salvage and recovery would then have
to know of them. It matters where a sync occupies the device, as in the lab's emulated disk.

A retained file that cannot be read at all stops the materialization of later ones until it is readable again.

## An unreadable retained file

A file of which no page can be read does not count as damage, because the error may pass. Each replica's job took its first
references, and all jobs stayed near the oldest file, so that one file kept every later one.

| Option | Outcome |
|---|---|
| Drop its references after several failures | A passing error would cost a copy of every group in the file |
| Let only the other replicas go on | A retained file holds batches of nearly all of them |
| **Skip the extent whose read failed, and retry it every 5 s** | Chosen. It keeps at most the 64 files that the extent refers to |

## Later

The rule that starts and ends a deferral was [replaced](catch-up-bytes.md#when-to-defer), and stores now [share their syncs](shared-syncs.md).
