# Using every core

## Problem

One event loop ran 27 to 38% of an append's work. A node therefore used 3.0 to 3.5 cores however many it had, and saturated at 42,000 to 46,000
single-record appends/s ([dense-servers.md](dense-servers.md)). The goals were 100,000 appends/s on 8 cores at a p99 of 50 ms, 35 µs of CPU per append near saturation, and 100 µs at 5,000/s.

**Method.** Three nodes on one machine, three replicas, 584 groups, values of 1,000 bytes, tmpfs, a memory limit of 4 GiB and one tailing consumer. CPU is summed over the nodes.
*Closed loop* means 1,000 or 2,000 connections per node, each with two pre-encoded requests in flight; nothing is read back, so those runs only locate the limit. Shares are of all `perf record -g` samples.
*Diagnosis* means single runs of 4 s on 5 cores per node, on a machine that also ran compilers. Equal runs there differed by 10%, and once by 45%, so only the shares of a profile mean much.

## Result

**A node now uses 85% of 8 cores, and takes 75,000 to 104,000 appends/s at saturation, against 38,000 to 60,000.** Telemetry in a closed loop, on a 32-core virtual machine that ran nothing else, alternately, 4 s each:

| Build | Appends/s per node | Cores used | CPU per append, µs | Mean latency, ms |
|---|---|---|---|---|
| 59f1f94a | 38,000 / 60,000 / 50,000 | 3.3 / 3.9 / 3.7 | 87 / 64 / 74 | 62 / 38 / 45 |
| a4829f77 | 75,000 / 93,000 / 104,000 | 6.7 / 6.9 / 6.9 | 90 / 74 / 66 | 23 / 25 / 23 |

In the first new run leaders moved, and the generator, which does not follow them, got errors. Other work of the same days is in that build too. Single runs on the same machine:

| Measure | Goal | Result |
|---|---|---|
| Gain from 2 to 8 cores | 3.3 | 3.4 to 4.7, from 22,000/s on 2 cores (59f1f94a: 18,000) |
| Random values, closed loop | | 97,000/s per node at 59 µs, with the loop 99% busy. An earlier build had 51,000 on another machine |
| Open loop at a p99 of 50 ms | 100,000/s per node | **Not shown.** At 60,000/s the p99 of three windows was 225, 150 and 73 ms, and the generator used 7.5 of its 8 cores |
| CPU per append near saturation; at 5,000/s | 35; 100 µs | **Missed:** 66 to 90; 189 |
| The serial part | 4 µs | **Missed:** 5, from 22 |
| Six nodes and their generator on the 32 cores, 120,000/s in all | A p99 of 50 ms | **Missed:** 95 to 107 ms, with the machine 86% busy and 132 µs per append |
| One of three nodes patched at 120,000/s | A p99 of 50 ms | **Missed:** up to 17 s; see below |

**Roofline.** At 65 µs, 8 cores allow 123,000 appends/s. Of those 65 µs, blocks take 18, client sockets 10, the dictionary 7, the Kafka protocol 4.6, allocation and collection 4.4, consensus 4.0 and WAL writes 3.
Nothing in this design removes the first three, so 35 µs needs blocks that are encoded once. The serial 5 µs allow 200,000 appends/s on any number of cores, and about 140,000 with the parallel phase as measured.

## First the risk: a WAL per shard

Four unmodified processes on one disk are four shards with a WAL each, and the upper bound of that design. Each row is one unreplicated server on 8 cores (diagnosis).
The modelled disks have one queue for writes and flushes.

| Disk | Load | One process | Four processes |
|---|---|---|---|
| tmpfs | Closed loop | 69,600/s on 3.4 cores | 153,200/s on 7.1 cores |
| A fast virtual disk, ext4 | Closed loop | 64,600/s on 3.4 cores | 145,200/s on 6.7 cores |
| 100 MiB/s, 1 ms per sync | 20,000/s | Mean 4.0 ms, 68 µs, 3,229 flushes | Mean 6.7 ms, 86 µs, 4,805 flushes |
| 20 MiB/s, 4 ms per sync | 4,000/s | Mean 18.8 ms, 143 µs, 1,311 flushes | Mean 19.4 ms, 215 µs, 1,554 flushes |

Separate WALs scale with the cores on a fast disk. They did not exhaust the slow ones, because the writes of all four wait for the same flushes. But they cost 26 and 50% more CPU below saturation, and
two thirds more latency on the 1 ms disk.

## Options

| Option | Verdict |
|---|---|
| A WAL and connections per shard | Measured as above, not built. It scales best. But it costs the above at every load, needs a shard index in the catalog and moves between WALs, and divides the detection of rolled-back disks, recovery and the catalog |
| **One WAL; phases of parallel work between which the loop owns everything** | Chosen. No format changes, existing topics gain at once, control code is unchanged, and a node that is not busy runs exactly as before. Its limit is the serial share |
| One WAL; shards that run all the time, under a lock that control work takes exclusively | Not built. It would overlap the serial share with the shards, but admission, reads and the flush would each need state per shard |

The design is in [the architecture](../docs/architecture.md#shards). Some details had alternatives:

| Question | Choice |
|---|---|
| Who splits a frame? | The loop decodes each message to find its end, and queues the bytes. The shard decodes them again, which is cheaper than passing 300 bytes of structures between cores |
| A batch's position in the WAL is needed before the merge | A position names its part in its upper bits, and the write's layout resolves it |
| Bounds that all shards share | A link's window is atomic. A shard reports its WAL bytes only every 1/1024 of the queue, so the queue is exceeded by at most 6% with 64 shards |
| Rare work | A shard tries only the common case, and otherwise changes nothing and hands the item to the loop, with all later ones of its group or sender |
| Admission | It stays on the loop, and now precedes deduplication on a busy node. An append without a turn is not deduplicated while its group has dispatched ones, or it would meet a false sequence gap |
| Fixed threads per shard, or any thread | Any. The loop takes shards too, and waits only for those that have begun, so a node without a free core is no slower than before |

## Each change

The serial share is of the process's CPU. Rates are totals of three nodes.

| Change | Values; cores | Gain by itself |
|---|---|---|
| Messages, syncs and output on shards | Telemetry; 5 (diagnosis) | Serial 27.5 to about 14%; 130,000 to 149,000/s |
| Deduplication and proposals on shards | Telemetry; 5 (diagnosis) | Appends on the loop 4.5 to 1.4% |
| The WAL holds a second of writes | Random; 5 (diagnosis) | Syncs 1,880 to 930/s; their scheduling 3.2 to 1.4% |
| No recomputation of gaps after a trim | Random; 5 (diagnosis) | Replicas settled on the loop 2.3 to 0.1% |
| Consensus ticks on shards; other scans every 100 ms above 384 replicas | Telemetry; 5 (diagnosis) | The tick's serial share 3.0 to 1.9% |
| Shards copy their own WAL records | | Not measured by itself. The copy was 0.8% with random values |
| Socket readers and writers take shards | Telemetry; 8 | The parallel phase 52 to 33% of the time; 267,000 to 310,000/s |
| Four shards per core instead of two | Telemetry; 8 | 311,000 to 322,000/s, with twice the threads woken; within the noise |
| Threads only from 384 units of work, instead of 192 | Telemetry; six nodes at 55,000/s on 16 cores, 89% busy (diagnosis) | None shown: a p99 of 49 to 69 ms, against 40 to 55 before it and 62 to 63 without shards, at 150 to 155 µs. It is later than the results above |
| The backlog's bounds scale with the rate | | Not measured by itself; see below |
| Sync bases are encoded on shards | | Not measured by itself. With 200 producers per group they were 4.6%, a fifth of the serial share |

**Helpers came too late.** With 2.7 cores idle on average, the parallel phase ran on only 2.1 threads. The poll starts the readers, and the answers start the writers, just before the phase, and the Go runtime has no priorities.
Those goroutines now take shards between two sockets, which needs no wakeup at all. These did not help:

| Attempt | Appends/s |
|---|---|
| Helping alone | 310,000 |
| The loop spins for up to 0.3 ms at the barrier | 298,000 |
| It also polls the sockets there | 259,000 on a disturbed host, and 311,000 |
| And batches of 1.5 ms instead of 0.5 | 313,000 |
| Spinning and polling without helping | 303,000, with the loop 96% busy instead of 86% |
| `GOMAXPROCS` of 12 on 8 cores, before helping | 231,000 against 207,000, on a less disturbed host |

**Patching one of three nodes at 120,000 appends/s** of mostly random values failed with waits of 56 s, on 20 shared cores of which the generator took 7. The nodes reported a flush backlog of 37 to 51% and throttled their clients:
at 120 MB/s, the fixed bounds of the backlog were reached after a lag of 200 ms. They now scale with the rate, as far as memory allows.

A shorter run on 32 cores then kept the backlog below 15%, and the returning node was in step after 6.9 s. But the p99 was still 8 to 17 s, with half of the machine idle. In node 1's profile:

- Page faults took 16 of 71 µs per append, a third of them on the loop, while the heap grew to 3 GB. The first touch of memory is slow on that virtual machine.
- Appends waited for admission, so the flush was deferred, although the disk was a tmpfs. Every WAL file is then new, and the WAL made only 43 to 94 writes a second.
- Once appends queue, admission takes 7.8% of the process's CPU on the loop instead of 1.3%, and reading peers' frames took 4.7%.

The next steps are to pool the frames' buffers, to defer only for a slow disk, and to make the queue's path cheaper.

## Cycles at low load

5,000 appends/s per node in an open loop, 8 cores each, on a machine that ran nothing else, one run each:

| Cycle | CPU per append, µs | Of that: scheduler, fetch, peers' sockets | Loop busy | p99, ms |
|---|---|---|---|---|
| About 0.3 ms, as before | 243 | 50, 33, 14 | 82% | 8 to 9 |
| **1 ms** | 195 | | 63% | 10 to 11 |
| 2 ms | 187 | 40, 13, 3 | 40% | 18 |

An earlier measurement had promised 40% for 2 ms. At that length the pipeline starts, whose wakeups take back most of the gain. On a machine shared with compilers, all three cost 261 to 268 µs.
What remains is per append, and runs with cold caches: blocks 25 µs, client sockets 18, the dictionary 14, consensus 13, allocation and page faults 14.

A long cycle lowers the rate of a client that waits for each answer: by calculation, to about half with 16 such clients. The node therefore counts the appends that arrive within 4 ms of their connection's
previous answer, or without a connection, and keeps short cycles while those are the majority.

## Wrong guesses

- Queueing messages at any load seemed simpler. A read then missed a leader change that had arrived just before it, and got a correct but needless error. A node that is not busy now queues nothing.
- Giving each shard a generator from the node's own shifted its random numbers, and with them the WAL copies on which a test relied.
- The proposal was taken for the largest serial part after the messages. With incompressible values, the tick and the scheduling of segment syncs were each larger.

## Not built

- **An active set.** It was [built later](active-set.md).
- **Entries that stay encoded on followers.** Decoding takes 2 µs and is now parallel. A follower must decode to verify and to apply, so this would only move the cost.
- **Flatter consensus state, and fewer allocations.** Together they could save perhaps 4 of 65 µs.
- **Huge pages.** They gained 5% earlier, and can raise the resident size beyond the memory limit.
- **The rest of the serial share,** in µs: admission 0.8, the tick 0.7, answers 0.6, the poll 0.5, the completions of jobs 0.5, reads 0.4, splitting frames 0.4, reading them 0.3, the merge and sending 0.4.
- **Several data directories.**
