# What a catch-up yields to

## Problem

On 12 servers with 10 to 30% CPU steal, a rack that lacked 430 MB per server was not in step after 40 s of load, and finished 3 s after the load ended.
Disks were 40% busy. In the lab, [7 of 23 generated scenarios](generated-scenarios.md) missed their goal. In both, controllers yielded to delay that the backfill did not cause.

## Method

`test/catchupmodel` now runs the lab's generated scenarios, on any number of nodes, with idempotent producers. A run takes 10 to 60 s of one core, and `-trace` gives each disk's and link's
utilization per second. It reproduced the lab's seeds 2013 (5.4 against 4.6 times the roofline) and 2021 (1.65 against 1.96). It charges nothing for processors or for the WAL's replay, so it was optimistic
about 2002 (1.5 against 2.1) and 2016 (1.2 against 1.8). The row `noisy-rack` reproduced the 12 servers.

Unless stated, cells are seconds until in step / worst 5 s p99 in ms, from one seed of the model. Near saturation, unrelated changes move a result by 15% and 5 ms.

## Where the time went

| Case | Limit | Taken | Where it went |
|---|---|---|---|
| `noisy-rack` | 0.4 s | 69 s | Disks and links 1% busy. A source ran one job at a time, because its window was shorter than a job's wait for processors. The network windows swung between 0.2 and 20 MB |
| Seed 2021, real | 11 s | 22 s | One source was at its minimum shares and made 350 syncs a second. Its commits waited for the *other* source's disk, which saw no late commit and used its maximum |
| Seed 2022, real | 11 s | 19 s | One source was idle for 10 s beside a single large gap, because its speed had been measured on small gaps |
| Seed 2013 | 12 s | 66 s | The fit gave 13 of 30 MB/s, because 1,000 requests a second counted as 100. The sources flushed 1,254 groups for the receiver, and 12 streams of 200 KB waited for round trips |
| Six nodes on ext4, compacting | 10 s | 25 s | The receiver was half idle. A source spent 27% on the WAL's bytes, 22% on the flush, 23% on syncs, about 20% between requests, and 7% on the backfill |

## Changes

"Without" is the build of the first seven rows, less that one change.

| Change | Row | Without | With |
|---|---|---|---|
| The disk's window covers twice the measured delay of the loop's timers | `noisy-rack` | 79/120 | 5.1/109 |
| Late commits count only beyond the median of the 5 s before the backfill | `noisy-rack` | 13.7/109 | 5.1/109 |
| Small gaps share the limit of 12 streams by their bytes, up to 96 | `noisy-rack`; seed 2021 | 6.2/102; 17.3/48 | 5.1/109; 19.4/48 |
| The model counts each request | Seed 8 | 15.7/52 | 14.2/35 |
| Late commits stop shortening the WAL's period at 30% syncs | Seeds 8; 2021 | 14.4/64; 20.6/46 | 14.2/35; 19.4/48 |
| A replay's responses may fall to 128 KiB | Seeds 8; 2021 | 14.8/60; 17.1/52 | 14.2/35; 19.4/48 |
| The end of a gap is sent from memory; jitter has no cap; requests are bounded by 0.5 s of throughput | Not separated | | |
| Then: sources exchange their late commits | Seed 2021 | 19.4/48 | 15.2/61 |
| Then: the bypass ends early on an idle disk, 128 replicas at a time | `noisy-rack` | 5.9/101 | 4.6/103 |
| Then: a shorter period tolerates more late commits, up to 4% | `compacting-rack` | 26.0/40 | 21 to 25/43 |
| Then: a source's bursts are 3 budgets instead of 5 | `slow-link`; `readers` | 12.2/25; 5.0/46 | 12.0/15; 5.1/43 |
| Then: a replay's responses stay at 512 KiB beside a backfill | Seeds 2009; 13 | 13.9/52; 13.5/47 | 14.0/33; 13.3/35 |
| An idle source gets half of a gap again after 1 s | Seed 2022, real | 19.2/27 | 16.1/29 |

The last figure is of a variant that ignored the source's speed. It gave half of a gap to a source that had just become slow, which a test forbids.

On the 12 servers, the first nine rows brought 473 MB per server in step in 9 s at 300,000 appends/s. Random bytes, 3.4 GB per server, took 24 to 27 s at 135 MB/s each. The sources' links
then carried 240 to 310 MB/s, and had measured 300 to 590 when idle. Whether they were the limit is not known, so a source's report now has its window, its unsent bytes and its pending reads.

## Real processes

A 32-vCPU AMD EPYC virtual machine, ea1ff983 and d5d46629 in turn, two clusters at once on ext4 over modelled disks. **The host was noisy:** its processors waited 22 to 100 s per run, and most
runs missed 50 ms before any node returned. Cells are seconds until in step / worst p99 in ms from the restart on.

| Workload | ea1ff983 | d5d46629 |
|---|---|---|
| Six compacting nodes, one down for 36 s | 34.9/unknown; 25.5/70; 22.7/47 | 23.9/48; 33.9/151; 22.2/43 |
| Four tailing consumers and a replay | 12.2/unknown; 12.5/64; 9.0/60 | 8.1/52; 13.9/100; 7.1/49 |

The first row shows no gain in time, at over twice its roofline of 10 s. [The survey](generated-scenarios.md#fresh-seeds-on-a-noisy-host) is far from its goal.

`catch-up/large-backlog` on emulated disks of 500 MB/s, one run each, two at once on 12 cores:

| Backlog | In step, s | Time / roofline | p99, ms | Receiver's peak memory, MiB |
|---|---|---|---|---|
| 3.9 GB | 8.9 | 1.06 | 17 | 729 |
| 3.9 GB, empty disk | 9.5 | 1.14 | 32 | 625 |
| 15 GB | 32.8 | 0.99 | 38 | 846 |
| 15 GB of distinct keys in skewed groups that retain 32 MB, alone on 10 cores | 40.8 | 1.27 | 18 | 901 |

## What failed

- **Further streams for a source that has fewer than two.** Streams gather at the slowest sources, but `compacting-rack` took 23.7 and 19.9 s against 22.7 and 22.3. Also ranking requests
  by their source's total gave 21.0 and 20.4 s, but broke the order in which gaps finish.
- **Postponing a source's flush** ([patch](patches/postponed-flush.patch)). It kept up to 12 s of live records in memory and in the WAL, without the later cost of references. `compacting-rack` went from 21.2/44
  to 17.8/**60**: compaction took half of the freed time, and the postponed syncs came due together. Seed 2013 went from 33 to 67 s, because it also delayed the deferral.
- **Starting a job when the WAL's sync should be in service,** to close the gap after each write: 18.6 against 20.8 s in one pair, and 29.7 against 26.0 in another.
- **A wider window for all unexplained delay.** A throttle's stalls look like that, so its p99 rose to 4.2 times the idle one. Only the loop's measured delay counts.
- **Tolerating 10% late commits** at the shortest period. With four tailing consumers and a replay, real processes then had a p99 of 58 ms. The replay's bursts had also been learned as jitter.
- **A floor of 128 KiB for replays only during a backfill.** The baseline was then already late: 68 ms in seed 2021.

## What stands in the way

[Later changes](catch-up-tails.md) reduced the cost of references and of a start.

- **Sources that are nearly saturated.** In `compacting-rack`, a least latency share of 0.15, 0.5 and 0.7 (the last with a longer period) gives 26/40, 18/44 and 16/46, against a roofline of 13 s. Each millisecond of p99 costs over a second,
  and real processes have no margin for it. Their tails are the file system's journal commits: WAL writes of 30 to 55 ms beside a batch of syncs.
- **References.** A source that has deferred reads 4 to 8 KB for each batch of 1 KB. A few seconds of steal start a deferral on such a disk, and a catch-up then took 47 s.
- **A start costs 1.3 to 2.5 s of the disk:** the WAL's replay, opening the stores, and writing what was replayed. An interrupted catch-up pays that twice, against a roofline of 6 to 16 s.
- **Loop delays above 50 ms** still lower the fitted bandwidth: 3 to 30 MB/s on tmpfs. Completion times that the worker takes would remove that.
- **A receiver samples large groups for garbage** once they exceed half of a follower's bound. With 15 GB of distinct keys that took a tenth of its disk. Skipping it would let a new leader refuse appends.
- **An unknown throttle** is still found by stalls. Only a slow start avoids the first, and it would cost a fast disk a second.
