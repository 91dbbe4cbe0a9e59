# WAL compression, and 300,000 appends/s on 12 servers

**The goal of a p99 of 50 ms at this load is missed.** Three limits were found, one behind the other.

Method: `bench/fleet`, 12 servers and 8 load machines with 8 virtual cores each, disks capped at 100 MiB/s, 2,000 groups (500 with
5 replicas), 40,000 producers, telemetry, tailing consumers. Each run starts the full load at once on an empty cluster, and lasts 25 to 35 s.
**Every figure is one run**, over an hour in which the machines' speed varied. The echo alone had a p99 of 20 to 70 ms, at times
several hundred. Appends time out after 10 s, and those that commit after the load has ended count, so "acknowledged" overstates a collapsed run.

| Build, at 300,000/s | Acknowledged/s | p50, ms | Disk bytes per append | CPU per append, µs |
|---|---|---|---|---|
| 3d63ece | 287,000 | 68 | 3,300 to 4,000 | 86 to 99 |
| Columnar blocks, fair queue | 251,000 over 10 s | unfinished | 4,000 | 115 |
| The same, `GOMEMLIMIT=3GiB` | 260,000 over 10 s | unfinished | 4,100 | 107 |
| LZ4 from 16 KiB, later admission code | 197,000 | 6,750 | 1,100 to 2,400 | 90 to 177 |
| The same, memory limit 4 GiB | 214,000 | seconds | 1,000 to 1,700 | 77 to 148 |
| LZ4, without the admission pacer's reaction to stalls | 200,000 | 7,078 | 1,000 to 2,100 | 92 to 172 |
| LZ4, window always 65 ms | 281,000 | 133 | 1,200 to 1,800 | 91 to 123 |
| LZ4, window follows the loop's delay | 259,000 | 1,384 | 1,100 to 1,800 | 94 to 137 |
| **The same, flush share by uncompressed bytes (kept)** | 262,000 | 733 | 1,100 to 2,100 | 94 to 140 |
| The same, memory limit 4 GiB | 244,000 | 1,630 | 1,200 to 1,300 | 89 to 138 |

## 1. The disk

A server takes 25,000 × 3.5 replicas × 1.1 kB = 96 MB/s, which is its whole disk. The WAL was compressed only after a slow write, and that
state was held only above 120 MiB/s, which such a disk never reaches: the WALs stored 23 of 25 GB. Collections fell from 2.1 to 0.25
a second with the higher `GOMEMLIMIT`, and the collapse stayed, so the collector was a wrong guess.

Now every payload of 16 KiB or more is compressed, in the existing record kind. One that does not shrink suspends compression for 16 times
its size; the former pause of one second would saturate the disk. At 5,000 appends/s per server (400 groups):

| Build | Disk bytes per append | CPU per append, µs | p99, ms |
|---|---|---|---|
| 3d63ece | 5,100 | 191 to 199 | 23.6 |
| Columnar blocks | 4,700 | 195 to 201 | 23.3 |
| With LZ4 from 16 KiB | 2,450 | 205 to 219 | 23.7 |

So disk bytes are halved, where a third was the goal, and CPU is about 10% above 3d63ece's, where the goal was no increase. The flush's
least share of the disk followed the WAL's stored bytes, so compression starved it under a new load; it now follows the uncompressed bytes.

## 2. The admission window

With the disk idle, the cluster got worse. The first seconds of the load cause a backlog, and the window of backlogged traffic allows 15 ms per
commit. A loop that is nearly fully busy starts about 150 WAL writes a second, so no commit is that fast, and the window shrinks to its fixed
part: about 9,000 records/s per leader, until the load ended. The allowed latency is now at least 16 mean tick delays, up to 65 ms.
A constant 65 ms recovered more, but would lengthen the queue ahead of quiet producers on a congested disk. The factor was not tuned, and the
effect on quiet producers under a CPU overload was not measured.

## 3. Segment syncs and the event loop

With 512 MiB the WAL keeps 51 MiB, so each of 584 replicas must sync about every 0.6 to 0.9 s, and each step of that waits for a turn of the loop.
The two slowest machines made half as many syncs as the others or fewer, filled their WALs and fell out of step, with 3d63ece too, and even at 180,000/s.

**At 180,000/s the kept build is worse than 3d63ece:** 264,000 of 4.5 million appends failed (109,000 before the flush share changed), against none. With
4 GiB none failed and all replicas stayed in step, but the p99 was 1.8 s (3d63ece with 512 MiB: 2.6 s). The window is the suspected cause.

In the profile at 300,000/s, encoding blocks takes 28% of the CPU (a third of it is the verifying decode), the loop 30%, the socket readers 13%,
segment I/O 9% and the collector 6%. The loop and the readers together are one full core.

## Not built at that time

leader-compression.md continues with the first two.

Compression at the leader (peer traffic is still uncompressed), encoding a block once for all replicas, batching that follows the round trip,
and sharding the loop, which this profile would justify.
