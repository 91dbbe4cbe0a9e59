# Pacing catch-up

## Problem

Backfill competes with live appends for the receiver's disk and link and for those of its sources. The
spare capacity depends on the hardware and changes with the load, so a configured rate is either slow or
harmful. The disk side is in [io-scheduler.md](io-scheduler.md), and the distance to the roofline in [wal-bypass.md](wal-bypass.md). This page covers the network side and the
system as a whole.

All figures are from `bench/scenarios/catch-up/` in the three-node form of [figures-0.2.0.md](figures-0.2.0.md#catch-up) on an 8-core VM,
with emulated limits unless stated. They are single runs unless a range is given.

## No pacing, a fixed rate, or feedback

0.9 GB of random bytes; the variants ran in turn, three times (`--experiment catch_up.disable_pacing=true`,
`catch_up.fixed_bytes_per_second=N`). The p99 before the restart was 15 to 17 ms. The third round ran on a
build with later changes to the I/O scheduler.

| Variant | In step, s | Worst 5 s p99, ms | p99.9, ms |
|---|---|---|---|
| No pacing (32 MiB in flight) | 16.1, 15.5, 16.0 | 73, 65, 104 | 84, 77, 123 |
| Fixed 60 MiB/s | 17.1, 17.0, 17.2 | 31, 29, 30 | 37, 35, 50 |
| Fixed 50 MiB/s | 19.3, 19.2, 19.3 | 23, 22, 21 | 31, 27, 26 |
| Fixed 40 MiB/s | 25.5, 23.6, 25.4 | 20, 19, 18 | 23, 23, 22 |
| Feedback | 19.0, 19.1, 20.3 | 21, 19, 20 | 32, 24, 26 |

Pacing costs 20% of the time and removes every window above 50 ms. Feedback equals the fixed rate of the
same duration at 2 ms less latency. The best fixed rate for this profile is 12% faster than feedback, at 10 ms
more and with a p99.9 at the limit; it is three times the whole disk of the slow profile. The first fixed-rate
variant kept the whole cap in flight and had a p99 of 56 ms at 30 MiB/s. That was a straw man, so it now has a
window of 20 ms.

## Network

A rate controls the growth of a queue, while a window controls its length, so the network uses a window: at the
receiver for requested bytes, and at each source for unconfirmed ones. The signal is the round trip on the live
lane minus its baseline, as the median over peers: a queue on the node's own link delays all of them.

In the model of `internal/catchup` (a 36 MiB/s link, either direction), the round trip's p99 is 9 ms against 431 ms
without pacing, at 91% of the link. In the lab with 500 Mbit/s links, random bytes take 1.18 times the roofline
at a p99 of 24 ms.

## What each change gained

| Change | Before | After |
|---|---|---|
| A receiver that no commit waits for may delay its own WAL 2.5 times as long, and ramps faster. Four streams instead of six and decay of unused rates landed with it. | telemetry 7.5 s, random 55.2 s | 6.8 s, 47.7 s |
| A longer WAL target during backfill and after a start, and no sync of a store's parent directory after a restart | about 700 segment syncs during a telemetry catch-up | about 200; the time did not change (6.7 to 6.9 s), in builds that also had the next row's change |
| Reads and writes share one window on a single queue; flushes are split to it; the disk's target excludes two round trips | slow profile: p99 73 ms, p99.9 77 | 47, 54 |
| The receiver's WAL stays prompt when round trips take a quarter of the target | slow profile: p99 47 ms, p99.9 54, 32 s | 43, 50, 38 s |
| Responses from segments are bounded by the peak queueing delay | two replaying consumers, kernel limits, random: p99 133 ms when they start | telemetry, which loads the link more: 20 ms, and 34 ms during catch-up |
| Checkpoints are paced at 24 MiB/s per link | 2,000 producers per group: p99 75 ms | 23 and 37 ms in two runs |
| A finished segment sync starts the next one, instead of the next tick | at most 320 syncs a second; a preload into 250 groups filled the WAL and failed | it completes |

## Failures and wrong guesses

- **Admission refused appends during catch-up.** After a second failure both remaining disks were saturated by
  design, the mean commit took 21 ms, and admission read that as overload: 48,000 refusals and a p99 of 57 to
  119 ms. With a higher threshold and a smaller window there were none. Admission has since been redesigned
  so that latency alone refuses nothing.
- **The shared window starved reads.** Two small writes were always in progress, so a read never fitted, and
  backfill ran at 1.7 MB/s under heavy flushing. The direction that is behind in its share now holds the other back.
- **Scrubbing collapsed the read rate.** A waiting job with low throughput was taken for a saturated device, and
  the rate fell to 2 MiB/s before the catch-up began. That rule now stops at the initial rate.
- **Requests smaller than a block** were answered empty every second time. They now cover the last block's size.
- **On a host with four times more runnable threads than cores**, every WAL write was late, the rate fell to its
  floor and the flush with it, until the WAL was full. The floor now covers a lagging flush. That run was not
  repeated under the same load, and a later one on a starved VM did not finish a catch-up at 70% load in two minutes.

## Jitter looked like a queue

On 60 machines behind software tunnels, four returning nodes with the same backlog fetched at about 60, 40, 15 and 5 MB/s. The slowest
had round trips of 8 to 18 ms against a minimum of 1 to 4, with or without backfill. Baselines follow the lowest samples, so that
jitter counted as queueing delay and held its window near 100 KB.

The engine now learns the delay that remains while the window is at most 128 KiB, up to three times the target, and subtracts one and a
half times that. Restarted with this change in mid-transfer, the same node fetched its remaining 1.6 GB in 39 s (41 MB/s; one run). A
further filter, the minimum of four ticks, raised the mean window of a model from 0.9 to 1.0 MB and was not kept.

### With jitter in the lab

That fix was not enough: 1.2 GB still took 20 to 56 s on the fleet. The lab got `jitter` (`rack-jitter.yaml`: round trips of 3 ms at least and
9 ms on average). "3 nodes" is the usual slice with telemetry. "12 nodes" has one node return to 780 MB of random bytes at 4,000 appends/s, on 8
cores, so that its processes also wait for a CPU as the fleet's did. One run each, in seconds; the rooflines are 4.7 and 7.4.

| Step | 3 nodes | 12 nodes | What the run showed next |
|---|---|---|---|
| Start (with the WAL bypass) | 11.7, 14.1 | | Each source sent 17 MB/s. |
| One late round trip only stops a window's growth, and three in a row shrink it. A collapsed window stays small for 0.4 s, to learn the jitter in full. Up to 12 streams. | 12.4 | | No gain. A source's reads took window space, so the window kept the read rate under 80% used, and a rate grows only above that. |
| Sources read ahead of their window. Leaving the saturated mode keeps the write rate unless the limit was reached. | 10.1 | 30.9 | The receiver's window decayed from 9 MB to 200 KB over 12 s. It had just started, so it had never been idle long enough to learn the jitter, and it learns only below 128 KiB. |
| A receiver that every group can do without allows three times the queue on its own link. | 7.1 | 11.5 | The sources' read rates take 3 s to ramp. |

A receiver that is needed for quorum still learns jitter only after its window has collapsed. Learning it at an eighth of the peak window
was rejected on paper: on a slow link that would take a real queue for jitter.

## Slow windows with random bytes

With the WAL bypass the receiver no longer hid a slow peer, and one window in most random runs had a p99 of 55 to 85 ms. A build that logged every WAL write,
loop delay and round trip above 10 ms showed three causes.

| Pattern | Cause | Change |
|---|---|---|
| Round trips of one pair of nodes climb to 100 ms and recover after 200 ms. Other pairs on the same links are unaffected. | Most likely BBR, the machines' default, which limits a connection to four packets for 200 ms every 10 s. Four packets per round trip carry the live lane at 0.2 ms, but not behind a backfill queue of 4 ms. It was inferred from the pattern, not traced. | The live and control lanes select Reno. |
| A source had 12 MB in flight. | Its window had grown while the disk was the bottleneck, and nothing shrank it. | The window is at most what the recent throughput moves in a round trip plus 21 ms. |
| The WAL writes of all nodes take 50 to 130 ms at the same moment. | The VM's one disk, which its host shares. It also happens without a catch-up. | None |

The first guess was that the large window explained the 100 ms round trips. It cannot: the link's queue holds 20 ms, and the pattern returned with windows
of 2 MB. With the window's bound alone, 4 of 8 runs had a window above 50 ms that no disk stall explains, or that was not examined. With Reno, none of 9 had.

## A slow follower

`slow-follower.yaml` had three windows of 55 to 135 ms in its first minute.

| Finding | Change | Before | After |
|---|---|---|---|
| Whenever the follower's WAL queue had room again, each leader sent a whole link window of 12 MiB. Round trips to the other follower rose to 165 ms. | Committed entries are paced like checkpoints, at 24 MiB/s per link beyond the rate of new entries, unless the quorum needs the follower. | Worst windows 154, 169, 40 and, emulated, 243 and 272 ms | 14 ms in the first two minutes, 37 ms at the recovery |
| It always has a gap below the newest compaction point, so it never compacted. | It compacts to an earlier committed point once the gaps below that are filled. | | No effect by itself |
| Live records filled its disk, and backfill got 0.2 MB/s. | Backfill gets pressure once a gap blocks the compaction of twice the retained size. A follower's fall-outs are not forgotten while it has a gap. | 0.2 MB/s | 1.4 to 5 MB/s |
| One round of compactions over 100 groups took six minutes, and the busiest reached 61 MiB with 4 MiB retained. | The replica that is furthest behind goes first. | 61 MiB after 4 minutes, and growing | At most 110 MiB in 7 minutes, falling to 60 in between |

With 32 MiB retained, ten minutes peaked at 180 MiB and ended near 60. The bound is what the follower receives during one cycle of backfill and compaction, not a multiple of the
retained size. Dropping the follower's appends above a size would give a hard bound, but would take a returning replica out of the quorum. It was not built.

## Found by the scenarios under kernel limits

| Scenario | Finding | Change | Before | After |
|---|---|---|---|---|
| `rack-replay`, telemetry | The new jitter filter took the bursts of replay responses for jitter, so their limit grew. | That limit follows the unfiltered delay. | p99 51 ms | 33, 32 ms |
| `compaction-few-keys`, random | The end of a compaction deleted 700 MB a second per node, on ext4 with `discard`. | A pause after each file, for 64 MiB/s per job or four times the WAL's rate. | p99 66 to 85 ms in four windows | 3 and 9 ms, in two runs |
| `entries-win` | Compaction counts as a writer, so its reads never waited for the read limiter. It left backfill 6.5 MB/s of the only fast source. | Compaction gets only its guaranteed rate while backfill is read, until its debt reaches a quarter of the limit. | In step after 28 s | 2.9, 3.1 s |

## Commit latency as a signal

The window holds the link's queue near 4 ms, and the I/O scheduler adds at most 8 ms to a WAL write. In `rack-surge` on 12 nodes both were within
their budgets, and p99 was still 60 to 150 ms: the delays add up, busy processors stretch each step, and the busiest producers wait for their own
five requests in flight. Nothing measured the result.

A source now steers the slowest commit of each 25 ms toward a quarter of the latency target, or an eighth above its value without backfill if that is more.
It does so with a rate, between a third of its recent peak and no limit. Shrinking the two budgets instead was rejected on paper: the window would fall to its
minimum as soon as processor delay passed the smaller target.

| 12 nodes, telemetry, in turn | Without | With |
|---|---|---|
| `rack-surge` with 7 GB: worst p99, ms | 42, 51, 87; 114 on a busy host | 46, 44, 66; 71 |
| Its maximum, ms | 84, 143, 156; 187 | 83, 78, 111; 130 |
| In step, s | 3.6, 3.7, 3.9; 4.1 | 4.5, 5.0, 5.3; 6.7 |
| `rack-1000-groups`: worst p99, ms | 30, 29, 40 | 29, 78, 159 |
| In step, s | 5.2, 4.9, 4.9 | 4.9, 6.2, 7.4 |
| Processor time that the host took in those runs, s | 7, 5, 178 | 55, 94, 387 |

The host disturbed the second comparison too unevenly to read a gain or a loss from it. It does show that the limit cannot save the latency of a starved machine, and
costs time there. In the surge it takes about a third more time for a lower tail in three pairs of four. It stays because latency is the requirement and time the goal.

The first version learned a new baseline only at the lowest rate. Its test showed that it then stayed just above that rate for good when the latency had
another cause. It now learns, over about 6 s, whenever the rate is below half.

### The changes together

The comparison with the peers had worse catch-up windows after this change and preallocation, 11 to 28 ms against 8 to 13, but on another VM and with another load
generator. So both servers ran `rack.yaml` on six nodes under one generator, in turn. That found no regression; the cause was [the comparison's generator](load-generator.md#one-collection-at-the-racks-restart).

| Server | In step, s | Worst p99, ms | p99.9, ms |
|---|---|---|---|
| 6d4ff92 | 4.26, 4.46, 4.66 | 11.1, 10.7, 12.6 | 15.4, 14.5, 17.4 |
| c4ae75a | 4.34, 4.12, 4.53 | 10.5, 8.3, 10.6 | 14.3, 10.9, 13.8 |

On 12 nodes the limit probably costs the time goal in `rack-1000-groups`: a quiet run took 1.48 times the roofline at a p99 of 37 ms, where those without it took 1.15 to 1.20.

## The load generator's garbage collector

The first 12-node runs after these changes had a p99 of 35 to 65 ms without any fault, and so had 0.1.0. The first guess was a busy host. The servers' own histograms
showed at most 15 ms, and the rest came from collections in the lab's process, which has 8,000 connections. With `GOGC` at 1000 the p99 before the restart was 11 to 15 ms.
The runs before that change, in order:

| Scenario | In step, s | × roofline | Worst p99, ms |
|---|---|---|---|
| `rack`, telemetry | 4.6, 4.8, 4.6 | 1.05, 1.10, 1.04 | 32, 68, 49 |
| `rack`, random | 31.0, 31.4 | 1.23, 1.22 | 71, 77 |
| `rack`, random, 0.1.0 | 38.3 | 1.49 | 64 |
| `rack-1000-groups`, telemetry | 6.2 | 1.42 | 64 |
| `rack-network`, telemetry | 8.7 | 1.05 | 53 |
| `rack-replay`, telemetry | 4.9 | 1.11 | 95 |
| `second-failure`, telemetry | 4.7 | 1.08 | 96 |

The two `rack-slow` rows of [figures-0.2.0.md](figures-0.2.0.md#catch-up) also precede it.

## Answers that take over a second

On a [saturated host](io-scheduler.md#a-saturated-host) with WAL writes of 100 to 800 ms, a receiver got no block for 55 s while its source kept reading. The model
then showed a livelock that fits. A stream times out after 1 s, doubled for each consecutive timeout, but any answer reset that. A new stream's first request is too small for
a large block, and is answered at once without one. So the block itself always had 1 s.

Now only a block resets the count, and the timeout is at least twice the source's longest recent answer. Keeping the count for a fixed time was rejected on paper:
lost messages would then raise the timeout to 16 s. Four groups, 14 to 16 MiB in all:

| Model | Records | Before | Only a block resets | Both changes |
|---|---|---|---|---|
| Link of 700 kB/s | 900 KiB | Unfinished after 600 s, 399 MiB sent | 54 s | 24 s, 16 MiB sent |
| Round trip of 1.2 s | 900 KiB | Unfinished after 600 s, 243 MiB sent | 32 s | 19 s |
| Round trip of 1.2 s | 4 kB | 148 s | 148 s | 70 s |
| Reads of 1.2 s | 900 KiB | 102 s | 63 s | 22 s |
| Reads of 1.2 s | 4 kB | 515 s | 515 s | 161 s |
| Reads of 0.3 s | 900 KiB | 8.4 s | 8.4 s | 5.5 s |

## Worse figures on a contended VM

At d42749b the 12-node replay and surge had a p99 of 79 and 67 ms, after 50 and 48 before, while the VM's host took 2.4 and 0.7 cores. To exclude
a regression, both builds ran in turn on fresh VMs:

| Scenario | p99 of 23c7a1b, ms | d42749b | × roofline, 23c7a1b | d42749b |
|---|---|---|---|---|
| `rack-surge` | 34, 34, 31 | 30, 29, 28 | 1.17, 1.16, 1.20 | 1.17, 1.12, 1.17 |
| `rack-replay` | 46, 43, 36 | 42, 37, 36 | 1.16, 1.17, 1.16 | 1.13, 1.14, 1.13 |

The same runs show the deferred pre-vote's gain: the killed rack's last group had a leader after 61 to 85 ms, against 198 to 784 ms.

## Preloads of small records

With real streams, the preload of `bench/catch-up.sh` sends 7 million records or more. With the 10 s timeout, up to 123,000 of them failed: with 166e4bb in 3 of 3 runs
of bus protobuf and 1 of 3 of OBD JSON, and with 0.2.0 in 0 and 2. The failed runs were repeated with 60 s for both builds. The [cause](bugs/bug-preload-timeouts.md) was in the load generator.
