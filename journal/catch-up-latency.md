# The slowest appends of a catch-up

## Problem

Only [21 of 40 generated scenarios](generated-scenarios.md) met both of their goals, and most misses were of the p99. Leaders saw almost no late commit in them.

## Method

A [patch](patches/append-trace.patch) records each append at the client and at its leader, each WAL write and disk job, late ticks, and the emulated links' queues. All share one clock.
The slowest 2% of a window are then divided into their waits. The local machine had up to 16% steal, so its runs served only as diagnosis.

`test/catchupmodel` got a producer's five batches in flight, and 0.3 ms per wakeup. It then reproduced most of the lab's misses, such as 58 ms for seed 5001 (lab: 54 to 62), and served for tuning on seeds 5001 to 5044.
Cells are time / roofline, and the p99 in ms, from one run of the model. Unrelated changes move them by about 10%.

## Where the time went

Real processes before these changes. The mean waits of the slowest 2%, in ms:

| Seed and window | p99 | In the client | To the leader | Admission | For the WAL's turn | WAL write and sync | For a follower | The answer's way |
|---|---|---|---|---|---|---|---|---|
| 5041, two replays, before any node returns | 2,298 | **2,305** | 2 | 0 | 4 | 7 | 7 | 8 |
| 5001, mid catch-up | 56 | **14** | 5 | 0 | 6 | 9 | **17** | 7 |
| 5028, replays start on 9 MiB/s | 125 | 9 | 2 | 0 | 3 | 4 | **78** | **30** |
| 5009, the first seconds | 75 | 4 | 1 | 0 | **24** | **32** | 13 | 2 |

No tick was more than 16 ms late in those windows. So there were three causes:

1. **The scheduler spent the whole latency target, whether or not that gained anything.** It lengthened the WAL's period until commits took 40 ms, also for replays, and while the receiver's disk was the limit.
   A producer with five batches in flight waits for that latency twice, or without bound if it cannot merge. Leaders saw neither that wait nor the answer's queue.
2. **[Replays filled slow links](bugs/bug-replay-queue-becomes-baseline.md).**
3. **Bursts that the scheduler did not know of:** jobs sized by an outdated bandwidth, and on ext4 [the start of a deferral](bugs/bug-deferral-start-stalls-wal.md).

## Changes

| Build, each with those above | 5035 | 5036 | 5002 | 5028 | 5037 | 5044 | 5027 | 5019 |
|---|---|---|---|---|---|---|---|---|
| Before | 1.08/52 | 1.34/55 | 1.08/59 | 1.43/55 | 1.23/55 | | 1.07/42 | 1.75/46 |
| Replays start small, and do not raise the baseline | 1.08/52 | 1.27/43 | 1.07/58 | 1.39/61 | 1.23/55 | | 1.07/42 | 1.75/46 |
| Smaller bursts of a source (not kept) | 1.08/54 | 1.38/48 | 1.08/57 | 1.22/57 | 1.20/54 | 1.07/58 | 1.07/40 | 1.74/47 |
| Latency is spent only on work that lags, and the link's queue counts | 1.27/32 | 1.42/39 | 1.09/50 | 1.37/51 | 1.29/46 | 1.08/27 | 1.08/36 | 1.57/43 |
| The producer's wait counts | 1.28/33 | 1.42/39 | 1.09/43 | 1.65/50 | 1.37/45 | 1.08/27 | 1.09/31 | 1.67/43 |

The link's queue alone took 5037 from 1.23/55 to 1.40/48, and changed little else. It now counts half, since an answer passes one of a round trip's two queues: that gave 1.55/47 instead of 1.75/45 on 5001.
The producer's wait alone takes `TestCatchUpHoldsTheLatencyTargetOfAProducerThatWaitsForAnswers` from 8.9 s at 49 ms to 11.3 s at 40.

Producers that cannot merge gained most: from 1,324 to 39 ms on 5004, and from 187 to 23 on 5041. **Real processes did not confirm that:** 5041 still had 3 s on the loaded local machine, where a commit takes several ms longer.
Replays pay: on five seeds they lost 27 to 51% of their rate, and on one they gained 10%.

## What failed

- **A latency share that always stays at its minimum** had the best p99s, but 5035 took 1.59 times the roofline.
- **One share that falls without demand and rises with it.** `compacting-rack` took 31 to 52 s instead of 22.5: the share rose too slowly and never stayed up. A separate bound that rises four times as fast as it falls gives 22.5 s again.
- **Demand from the time in which a backfill read is pending.** It is near 100% also when the receiver is the limit. The age of the oldest request tells the two apart.
- **Counting a commit 1.75 times if it filled its producer's window.** With a round trip of 8 ms that overstates the wait, and 5019 took 2.22 times the roofline. The time for which the window was full is exact.
- **A first window of 64 instead of 192 KiB** shortened the longest WAL wait after an outdated bandwidth only from 65 to 54 ms, and broke two tests of throttles and slowed disks.
- **A send window down to 64 KiB, with answers of single blocks.** It gave 32 instead of 50 ms on 7026 and 55 instead of 63 on 7018, but 72 instead of 61 on 7050, and the row `jitter` took a quarter longer.

## Result

Seeds 7001 to 7054 had never run. 68409b15 and e96bd1bd ran alternately in three sets of 18, once per seed, four at once on 8 cores each of an otherwise idle 32-vCPU EPYC.
The processors waited 160, 16 and 10 s for the host in the old build's sets, and 53, 2 and 14 s in the new one's. The new build also has the changes for [the loop](serial-loop.md) and [the fleet](fleet-catch-up-waits.md).

Six seeds miss 50 ms without a fault on both builds. Two more, 7015 and 7045, do so only on the new one (64 and 54 ms, against 49 and 36); both builds miss both goals there. Of the other 46:

| | 68409b15 | e96bd1bd | Goal |
|---|---|---|---|
| Hold 50 ms | 34 | **38** | 95%, or 44 |
| Within 1.5 times the roofline | 34 | **33** | 85%, or 39 |
| Within twice the roofline | 40 | **40** | All |
| Hold 50 ms within 1.5 times | 29 | **31** | |

**All three goals are missed, and the gain is much smaller than in the model.** Earlier, 12 of 12 counted seeds from 6001 to 6016 had met both goals, which shows how much a sample varies.

| Seed | 68409b15 | e96bd1bd | Conditions |
|---|---|---|---|
| 7004 | Not in 120 s | 2.61/62 | 1,306 groups, wiped, 22% live load |
| 7010 | 2.87/44 | 3.62/41 | Compaction, 22% live load, interrupted |
| 7013 | 1.63/61 | 1.67/1,622 | 25% live load in unmerged batches of 26 producers, wiped, a slow disk |
| 7017 | 1.04/57 | 0.93/60 | 1,037 groups, wiped, a link of 21 MiB/s |
| 7018 | 1.52/59 | 1.88/56 | 17 MiB/s, two replays |
| 7020 | 2.18/54 | 3.00/53 | 1,388 groups, wiped, a replay |
| 7022 | 1.59/52 | 1.53/45 | Two replays |
| 7026 | 0.98/57 | 0.84/53 | 9 MiB/s |
| 7028 | 1.64/39 | 1.56/37 | 19% live load, interrupted |
| 7030 | 2.31/50.4 | 2.03/49 | 1,118 groups, interrupted |
| 7035 | 1.56/28 | 1.55/28 | Compaction, 23% live load |
| 7044 | 2.21/36 | 2.17/40 | 1,032 groups, interrupted |
| 7050 | 1.30/59 | 1.96/55 | 12 MiB/s, wiped, interrupted |
| 7051 | 2.83/2,769 | 3.01/4,653 | 1,145 groups, 26% live load, two replays |
| 7053 | 1.73/46 | 1.74/37 | 1,275 groups |

### A rack of two on ext4

Six nodes at 24,000 appends/s, alternately, every record verified. **The goal, a p99 no worse than 3c06bf10's, is missed** by 5 to 11 ms.

| | 3c06bf10 | 90f43258 |
|---|---|---|
| In step, s | 10.7, 5.3, 5.6 | 4.9, 4.4, 4.8 |
| Worst 5 s p99 from the restart on, ms | 29, 26, 28 | 40, 32, 33 |
| CPU per append, µs | 198, 178, 180 | 220, 209, 206 |
| The processors' wait for the host, s | 67, 2, 1 | 28, 4, 17 |

In a traced run on a noisier host, the slowest appends of the catch-up waited 10 ms for the WAL's turn, 13 for its write and 25 for a follower. The longest WAL writes of the sources took 25 to 31 ms, beside up to nine backfill reads.

### Two more workloads on ext4

030b5608 and 68409b15 ran alternately. A rack that returns to four hot groups was in step after 4.5, 4.5 and 4.6 s, against 10.8 (with heavy steal), 6.3 and 6.2. Every window of the new build held 50 ms.

Six compacting nodes on disks of 32 MiB/s with repeated faults ran once each, **and the new build did worse.** One window had a p99 of 56 instead of 52 ms, and the node that crashed in its catch-up was in step 37 instead of 28 s after its last start.
Both builds needed about 11 to 12 s after the last fault.

## What stands in the way

These misses were not traced; the conditions are those of the seeds, and the measurements come from similar ones.

- **Many groups.** Five of the six seeds beyond twice the roofline have over 1,000. [The start and the end of the bypass](catch-up-tails.md#what-stands-in-the-way) cost each replica requests and syncs that the roofline omits.
- **Sources without spare time.** With live records at a quarter of a disk, writing them twice and syncing takes 80 to 85% of it (`compacting-rack`). A source that yields to late commits then sends almost nothing.
- **Slow links.** A block of 128 KiB takes 10 to 14 ms there, and a commit passes three such queues. In 5037 the slowest appends waited 26 ms for a follower and 9 to 12 for their answer's way, with WAL writes of 6.
  Only pacing within a frame would remove that.
- **An outdated bandwidth.** After the lab's unlimited preload, 5009's sources took 116 KB for 1.7 ms of their disk instead of 12, for a second. It went from 74 to 57 ms.
- **ext4's journal.** Creating WAL files, or syncing a batch of stores, holds a WAL write for 30 to 48 ms on a disk of 32 MiB/s.
