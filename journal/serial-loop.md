# The serial loop

This continues [shards.md](shards.md), [cycle-length.md](cycle-length.md) and [append-cost.md](append-cost.md).

## Problem

A node's loop is 85 to 98% busy at 120,000 appends/s on three nodes, in a process that uses four cores. The goals were 100,000 single-record appends/s per 8-core node at a p99 of 50 ms,
and 50 ms in every 5 s window while one of three nodes is patched at 120,000 appends/s.

**Method.** *Full size* is a 32-vCPU EPYC that ran nothing else, with data on tmpfs. Its host took 0 to 11% of the vCPUs' time (*steal*), and up to 30% in two runs. The patching workload is that of
[append-cost.md](append-cost.md#120000-appendss-with-the-generator-on-the-same-machine); its generator takes 12 cores, and is not in this repository.
*Small* is two live nodes of three, on 4 and 3 cores of a busy machine, with `pacelog bench` on 2 more: 500 groups, 400 producers, random values, a tailing consumer. Equal small runs differ by up to 50% in latency,
so only large differences and the shares of a profile mean much. A *mixed* run has one build on each node, and is repeated with the two exchanged.

## Result

**Both goals are missed, and the latency is no better than that of 68409b15.** The changes below shorten a commit, but the removal of the assembly and of the prefetches, and later fixes, have added about as much: an append takes 5 to 10% more CPU time than in that release.

Full size, alternately three times. Every record was verified. 3a4f8865 lacks the two changes to reads, and still has the second poll.

`bench/compare.sh --nodes 3 --cores 8 --groups 500 --cells max-rate --first-rate 160000`, with telemetry and no steal:

| Appends/s per node | 68409b15 | 3a4f8865 |
|---|---|---|
| Highest step within 50 ms | 83,000 in all | 67,000 / 83,000 / 83,000 |
| p99 at 67,000, ms | 33.5 / 33.0 / 29.2 | 31.9 / 30.0 / 27.1 |
| At 83,000 | 41.7 / 39.2 / 47.4 | 56.6 / 46.1 / 35.1 |
| At 100,000 | 77 / 118 / 88 | **750 / 520 / 150** |
| The busiest node's CPU per append at 83,000, µs | 71 / 70 / 73 | **79 / 76 / 77** |
| Its cores at 100,000; the generator's | 6.3–6.4; 7.3–7.4 | 6.8–7.0; 7.0–7.3 |

Patching. A p99 is that of the worst 5 s window, in ms. **No run of either build passed.**

| | 68409b15 | 3a4f8865 |
|---|---|---|
| Steal, s over 32 vCPUs | 10 / 16 / 274 | 57 / 28 / 58 |
| p99 before the stop | 61 / 70 / 65 | 121 / 77 / 93 |
| In the first 5 s of the stop | 60 / 67 / 98 | 94 / 71 / 94 |
| Until the restart | 50 / 57 / 116 | 60 / 50 / 64 |
| In the first 5 s of the catch-up | 76 / 102 / 179 | 89 / 89 / 84 |
| Afterwards, at 80,000/s | 40 / 34 / 75 | 39 / 51 / 53 |
| A leader's mean latency on two nodes, ms | 14.9 / 16.0 / 31.5 | 14.4 / 12.8 / 15.2 |
| In step after, s | 6.0 / 5.5 / 7.8 | 6.8 / 7.2 / 8.3 |
| CPU per append, µs | 87 / 86 / 82 | 90 / 92 / 91 |

The new build had more steal in two of the three pairs, so this table does not rank the builds.

## Where the time goes

One of the two live nodes of 3a4f8865 at full size. It leads 60,000 appends/s and follows 60,000. Seconds per second, from its metrics and CPU profiles of three runs:

| The loop | Seconds |
|---|---|
| Shard runs on several threads, for 1.1 to 1.2 s of work | 0.38 |
| Confirming and collecting the consumer's fetches | 0.06–0.07 |
| Admission | 0.05–0.07 |
| The tick, without its shard runs on several threads | 0.05–0.07 |
| Answers | 0.05 |
| Shard runs on the loop alone | 0.04–0.06 |
| Polls | 0.03–0.04 |
| Reading frames; splitting them | 0.02–0.03; 0.02 |
| The merge, completions of jobs, and waits for a processor | About 0.15, as the remainder |
| Asleep | 0.09–0.11 |

The WAL takes 320 to 380 writes a second, about one per cycle. A leader's latency is therefore about five cycles, and a client's median is twice that.
The p99 is only twice the median, so it follows the length of a cycle, and not rare stalls.

By source line, the profile of the serial part is flat: its largest lines are first touches of a request, a batch's header or a replica, at about 0.14 µs each.

In a small run, the longest regular task is the tick, at 2.4 ms of every 25. One trace had two collections, which marked for 13 and 18 ms and stopped the world for at most 0.5 ms.
A peer's return caused no single stall in a small run. The leader's latency rose from 6 to 15 ms over a second, while the backfill's reads took its cores, and no batch exceeded 9 ms.

**What has grown since 68409b15,** in CPU seconds per second of that node:

| | 68409b15 | 3a4f8865 | Changed meanwhile |
|---|---|---|---|
| Encoding blocks | 0.49 / 0.53 / 0.52 | 0.67 / 0.62 / 0.64 | No assembly and no prefetch |
| Reading requests, with the dictionary codec | 0.62 / 0.58 / 0.61 | 0.73 / 0.77 / 0.72 | The same, and several fixes |
| Expanding a follower's entries | 0.03 / 0.04 / 0.04 | 0.08 / 0.06 / 0.08 | The same, and a copy of each uncompressed entry |

None of that was won back. These runs have no logins, so the cost of permits was not measured.

## Each change

| Change | Gain by itself |
|---|---|
| A peer's reader stays on a pipelined loop for 1 MiB instead of 64 KiB (7ba80a58) | Small, with values of 2 kB: the leader's latency from 15.3 / 8.4 / 10.4 to 9.6 / 6.3 / 8.8 ms. It adds 0.6 to 2 µs of serial time per append |
| A WAL write that ends while the shards run is finished in the same cycle (8d526be4) | Small: from 20.2 / 20.3 / 23.7 to 18.2 / 18.7 / 17.3 ms. At full size, shard runs on the loop alone rose from 0.03 to 0.05 s with this and the other changes |
| Entries reach the send queue by reference, and its writer copies and checksums them (13db1702) | Full size: the loop's merge of outboxes from 0.037 / 0.028 / 0.036 s to at most 0.017, and its sending from 0.026 / 0.017 / 0.025 to below 0.015 |
| While a group's appends succeed, only its shard checks the replica (4442ff49) | Full size: admission from 0.105 / 0.086 / 0.127 to 0.066 / 0.058 / 0.063 s |
| The last three together | Full size, on two nodes: the p50 from 39 / 40 / 40 to 31 / 40 / 37 ms, and the p99 from 80 / 79 / 77 to 61 / 79 / 71 |
| A fetch takes offsets from the list of recent batches, not from their headers (f9a9e5a5) | Two mixed runs: that step from 49 and 66 samples to 19 and 18, of about 2,800 in the serial part |
| No check of a read at the start of its round (9d33c347) | Two mixed runs: resolving confirmations from 3.3 and 2.7% of the process to 2.7 and 2.0% |

**The first was the largest, and no profile showed it.** Timers on each stage of a small run had a round trip of 11 ms between nodes whose cycles took 1.9. A busy link's frame exceeds 64 KiB, so its reader left the loop,
and posted the frame after the batch had taken its tasks. That cost a cycle in each direction. The longer round trip then counted as distance, and raised the least length of a cycle from 1 to 1.6 ms.

## What did not help

| Attempt | Result |
|---|---|
| Two more passes over the tasks before the flush, and a second poll (486d3ed9, removed in 14f07908) | Small: 18.2 / 18.7 / 17.3 ms, against 19.3 / 17.6 / 19.2 without. At full size, a commit took 6.1 batches instead of 6.4 to 7.3, but the batches were longer |
| A goroutine per busy link that waits in `poll` and reads its frames (c6d21d65, removed in d2d7b785) | Small: 1 to 1.6 µs less serial time, but 9.5 and 16.7 ms instead of 6.3 and 8.8. Probably the waiting thread keeps a processor from the WAL's worker. It was not tried with idle cores |
| Prefetching with ordinary loads, in short loops before answers, fetches, scans and shard runs | Two mixed runs: a serial part of 16.3% instead of 17.2, and no change in the shards. The loads themselves took 4.6% of the process, so they hardly overlapped. Not committed |
| Cycles that ignore the round trip | Nothing, once frames stayed in their cycle |

## Wrong guesses

- The longer turn was in the first experiment, and was dropped from it by reasoning: the further passes should have found those frames. They did not, and the part that was kept was the one without a gain.
- One WAL write per two batches looked like the disk scheduler's spacing. In a small run it delayed at most two writes a second; every second batch is a short one between two cycles.
- A link's window or socket buffer was suspected of the long round trips. The socket's windows were 5 MB and more.

## What stands in the way

- **On 8 cores, the processor time.** At 77 µs, 8 cores allow 104,000 appends/s, so the goal needs 96% of them; the generator is nearly saturated too. A shorter serial part cannot change that. The goal needs about 60 µs, which is the cost at which today's 6.4 cores would suffice.
- **With idle cores, the parallel phase.** It is the loop's largest part, and runs on 3.1 threads, because a run lasts about half a millisecond and Go wakes its threads one after another. [Spinning helpers](cycle-length.md#options) did not change that.
  Shards that run all the time, each with its own admission and reads, would remove both the barrier and the serial first touches. That redesign was not attempted.
- **The serial part has no large piece left.** Each is at most 0.07 s of 0.9.
- **The host.** The workload and its generator keep 65 to 77% of the 32 vCPUs busy. Every phase of a cycle waits for its slowest thread, and no window with 5% of steal or more held 50 ms at 120,000 appends/s.
