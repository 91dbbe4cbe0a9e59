# 25,000 appends/s and 584 replicas per server

[wal-compression.md](wal-compression.md) ends with two limits of the fleet on 12 servers: segment syncs and the event loop.

**Method.** `bench/scenarios/dense.yaml` with `--kernel --node-cores 7`, on one 32-vCPU machine: three nodes, each with 584
replicas, 87,500 records/s and 3,300 connections, for 10 or 11 s from a cold start. It differs from the fleet in that a node leads 29,000
appends/s, has two peers, and no network delay. The host is shared, and its speed varied between series, so only runs of one series compare.

## Result

**The collapse is gone, but the headroom is small, and the CPU goal is not shown.** One alternating series. Only one run had an undisturbed host; the second column
is how long the machine's processors waited for the host's, summed over all 32. The new build had timers added to its loop.

| Build | Wait for the host, s | p50, ms | p99, ms | p99 of each second, ms | CPU per append, µs | The same at 5,000/s per server |
|---|---|---|---|---|---|---|
| 3d63ece | 284 | 2,572 | failures | 5,505 and more | 103 | 216 |
| 3d63ece | 32 | 51 | 2,343 | 79, then 510 to 3,227 | 98 | 199 |
| New | 0.2 | 14 | 53 | 89, 53, then 28 to 42 | 96 | 202 |
| New | 37 | 31 | 157 | 45 to 260 | 106 | 211 |
| New | 81 | 73 | 255 | 100 to 364 | 113 | 230 |
| New, without the pipeline | 74 | 29 | 146 | 309, 147, 103, then 56 to 68 | 90 | (3d63ece: 185) |

In an earlier, undisturbed series 3d63ece took 82 and 84 µs, and the build before this work 104. In another, at 5,000/s, 3d63ece took 213 to 217 µs and an
intermediate build 219 to 225. Disk writes fell from 2.1 to 1.4 kB per append, together with the leader's compression.

In the undisturbed run the loop was inside a batch for 76 to 83% of the time, and made about 500 WAL writes a second; without the pipeline 98% and 250.
Profiles give it only 60 to 70% of a core, and one WAL write in a hundred waited over 3 ms for a thread, so the kernel's scheduling is the next suspect.
Cores of half this speed would not carry the load. A restart at 35% of the load, on a busy machine, counted for quorum after 1.5 s, but was in step only after 12 s (one run).

## Roofline

Per server of the fleet. The CPU before is measured; the other figures are calculated, the least CPU from the cost of the system calls and the codec's benchmark.

| Resource | Least | Before | Available |
|---|---|---|---|
| WAL bytes | 22 MB/s, compressed | 35 MB/s | 105 MB/s |
| Segment bytes | 6 MB/s | About 20 MB/s, with headers and padding | |
| Segment syncs | 275/s: 96 MB/s in parts of 350 kB, which take a fifth of 512 MiB | 1,300/s needed | About 1,000/s |
| Packets sent | 25,000 responses, and 5,500 frames at cycles of 2 ms | Up to 55,000 frames | |
| CPU per append | About 35 µs: 15 for client sockets, 9 for blocks, and the loop | 104 µs | 320 µs on 8 cores |
| The loop, per append | | 25 µs, and up to 12 for its readers | 40 µs |

## Syncs

The WAL was released after 51 MiB of *uncompressed* records, because its length was the bound on memory. But replicas sync at different times,
so they hold only 40% of that length, once each entry has its own allocation.

| Option | Verdict |
|---|---|
| Write segments early, free the memory, sync rarely | Not built. A replay would have to write segments, and a failed sync would have to read the WAL. A restart within 2 s allows a WAL of only about 3 s of this load anyway |
| One `syncfs` for all stores | Not built. It also waits for the dirty pages of every other program on the file system |
| Start syncs together, so that they share a journal commit | No gain in a separate program: beside 400 syncs/s, one at a time or in groups of 8 or 32, a WAL write took 0.5 to 0.9, 0.9 to 1.1 and 0.9 to 1.4 ms |
| A second shared log, of encoded blocks | Not built. It would allow about 50 syncs/s, but is one more format for recovery, salvage and backups |
| **Count the WAL as stored, and bound memory by itself** | Chosen. About 450 syncs/s |

Above a fifth of the memory limit, replicas sync in the order of bytes times age, which minimizes the syncs for a given memory. The WAL's position
counts at least a fifth of the uncompressed size, so a replay decodes about 256 MiB at most in steady state. A record after each sync lets the replay drop those batches.
Batches that the leader does not compress gain nothing. The price is more memory, by calculation 75 instead of 51 MB, and a longer replay.

A cold start made all first syncs fall within 0.8 s, each with two directory syncs. The backlog reached 48%, admission slowed, and the p99 was seconds.
New replicas now draw their first interval from 10 to 100% of the target, which alone still left 25 to 45%, and they share the sync of their parent directory.
With both, it stayed at 2% on an undisturbed host, and below 14% on a disturbed one.

## The loop

| Change | Gain by itself, from profiles |
|---|---|
| Fewer syncs | Per append: encoding 29 to 23 µs, segment I/O 8 to 4 µs, bases on the loop 2 to 0.6 µs |
| Pipeline: other goroutines read client sockets, write frames and responses, and encode Fetch | Frames alone were 1.7 µs of the loop; the readers are 12 µs, of which it ran an unknown part |
| Cycles follow the message rate and the round trip | Not measured with many peers or a real delay |
| A pipelined batch is flushed after 0.5 ms, and finished jobs run just before the flush | See below |
| Read rounds skip groups whose round nobody has answered; cheaper compaction bounds | About 0.5 µs each |

**Long batches feed each other.** With the leader's compression on it, the loop was 87% busy. Its batches then took 6 to 12 ms, not the 1 ms of a cycle: a long batch
sends large frames, which make a long batch on the peer. A WAL write took two of them, there were 60 to 110 a second, and the p50 was 36 to 80 ms.

**The rest is cache misses**, spread over some 20 objects per group. Three attempts failed, each in one or two runs. They are given as the loop's share of the process's CPU:

| Attempt | Loop's share |
|---|---|
| None | 32.9, 33.1% |
| Prefetch a group's objects at its first use in a batch | 32.0, 32.4% |
| Huge pages for the heap | 32.7% |
| Both | 31.2% |

Prefetching for the next 16 messages of a frame, level by level, showed no gain either, but ran only on starved machines.

## Not built

- Followers that keep entries encoded until the flush. Decoding is 15% of the loop and most of the garbage, but a follower would acknowledge what it has not decoded.
- Blocks without the verifying decode. That would save 8 µs per append, and let a defect of the codec lose records on all replicas.
- Shards of the loop. They are the only way to much more than this load.
