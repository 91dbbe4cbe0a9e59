# Generated catch-up scenarios

The [final result](#final-result-21-of-40-fresh-seeds) is 21 of 40 fresh seeds, against a goal of 38.

## Problem

Catch-up met its target in the scenarios that it was tuned on, and failed in ordinary variations of them. Each failure had led to one more
controller. A search needs many cases that nobody chose, and a verdict that does not depend on their hardware.

## Design

`pacelog-lab survey` draws a scenario from a seed, runs it on real processes, and divides the time until in step by the lab's roofline.

| Choice | Alternative | Why |
|---|---|---|
| Real processes on emulated disks and links | The simulator | The simulator charges nothing for CPU, the collector or TCP. It serves for iteration, not for acceptance |
| The backlog is preloaded | A real absence | A scenario takes one minute instead of several |
| The control is the last window before the fault | A second run, or the windows after the catch-up | The later windows would excuse a failure that outlasts the catch-up. The control has no compaction yet, which is stricter |
| The time of an interrupted transfer is added | Only the last start counts | The first version did that, and divided a part of the transfer by the whole roofline |

The roofline writes live records once and uncompressed, makes 40 syncs a second, and compresses the backlog with zstd. It charges nothing for
requests, compaction or replays. **It is lenient for telemetry,** which columnar blocks store in half of zstd's size, so ratios below 1 occur there.

## Wrong guesses

- A cap on the append rate, meant to spare the host, left the live load at 1 to 4% of the disk in a third of the seeds. Batches now grow instead.
- An unlimited preload outran the tailing consumer, and retention removed its next record. The preload now waits for it.

## The rate search and duty cycle, on the first 17 seeds

One run each at dd740aab, on 8 reserved cores of a busy machine: 9 met, 7 missed and 1 failed. Interrupted transfers still counted only their last start.

| Seed | Conditions | Time / roofline | p99, ms |
|---|---|---|---|
| 5 | Telemetry, 588 compacted groups, interrupted | 2.3 | 31 |
| 7 | 22 MiB/s disks, 209 compacted groups | 2.1 | 44 |
| 8 | 13 MiB/s disks at 30% live load, 3,345 producers, a rack down | 5.4 | Appends failed |
| 10 | Telemetry, a wiped node, an 11 MiB/s link | 0.9 | 56 |
| 12 | A wiped node with 1,098 groups | Not in step after 2 minutes | Appends failed |
| 13 | Retention, 2 replays, interrupted | 2.5 | 29 |
| 14 | Retention, a replay, 2,343 producers, interrupted | 3.1 | 65 |
| 15 | One busy group beside 916, distinct keys, a replay | 1.5 | 60 |

## The scheduler of device time, on 24 fresh seeds

Seeds 2001 to 2024, one run per seed and build, in alternating sets of eight. Four ran at once, each on 8 cores of an otherwise idle 32-vCPU AMD EPYC virtual machine.

| Build | Met | Missed | Excluded | Not finished in 150 s | Within 1.5 times the roofline, at any p99 |
|---|---|---|---|---|---|
| efafcfee | 8 | 13 | 2 | 1 | 8 |
| 9b5eb69e | **16** | 7 | 1 | 0 | 18 |

The goal of 38 in 40 is missed. Two things favour the new build: its emulated disk merges queued flushes, as Linux does, and the old one's first eight seeds had 5.7% CPU steal.
On the other 16 seeds, 5 and 10 met the goal.

| Missed seed | Time / roofline | p99, ms | Control, ms |
|---|---|---|---|
| 2002 | 2.00 | 63 | 29 |
| 2006 | 1.41 | 762 | 19 |
| 2013 | 4.61 | 83 | 44 |
| 2016 | 1.64 | 37 | 27 |
| 2020 | 2.16 | 52 | 22 |
| 2021 | 1.64 | 49 | 21 |
| 2022 | 1.84 | 25 | 12 |

The excluded seed, 2011, has a p99 of 8 s without a fault on both builds. Its busiest producer sends about 1,900 batches a second, and the load generator keeps five in flight
and merges none that has several records. By calculation it therefore needs a latency below 3 ms, and seed 2006 one below 11 ms. The generator should avoid such loads.

## Fresh seeds on a noisy host

Seeds 3001 to 3024 at d5d46629, one run each, four at once on 8 cores each. The host's processors waited 29 to 100 s per eight seeds. **Only 6 of 21 met the goal,** and 3 were excluded.
All finished, and 14 within 1.5 times the roofline. The earlier build did not run beside it; the next section compares the two.
Seed 3003 alone ran on both, side by side on another machine: 3.21 times at 153.6 ms on ea1ff983, and 3.00 times at 58.9 ms after it.

| Missed by | Seed: time / roofline, p99 in ms |
|---|---|
| Time | 3003: 2.69, 49. 3013: 1.97, 46. 3016: 2.81, 46. 3022: 1.67, 47 |
| Both | 3002: 3.07, 58. 3006: 2.05, 76. 3012: 1.87, 79 |
| Latency | 3001: 1.41, 95. 3004: 1.50, 51. 3007: 1.40, 55. 3009: 1.33, 65. 3015: 0.44, 53. 3020: 1.24, 94. 3023: 1.26, 194. 3024: 1.41, 2949 |

The three slowest, 3002, 3003 and 3016, have three nodes, compaction, and live records at 23 to 29% of a disk. The roofline charges their two sources neither for the flush nor for compaction.

## Both builds on the same seeds

**The fall from 16 of 23 to 6 of 21 comes mostly from the seeds. No regression was found.** The 11 seeds that got a verdict from both builds got the same one: 8 met and 3 missed.
The new build met the goal in 8 of 10 on seeds 2001 to 2012, where it missed the same two as 9b5eb69e, and in 3 of 9 on seeds 3001 to 3012.

ea1ff983 and ed253cf0 ran in three alternating sets of eight seeds, one run per seed and build, four at once on 8 cores each of a 32-vCPU EPYC, with `--data-dir /dev/shm`.
`test/lab` is identical in both, so a seed has the same scenario and roofline formula. Each build used its own load generator.

| Set | Seeds | CPU steal over 32 vCPUs, s: ea1ff983 | ed253cf0 |
|---|---|---|---|
| 1 | 2001 to 2004, 3001 to 3004 | **3,804** | 176 |
| 2 | 2005 to 2008, 3005 to 3008 | 139 | 18 |
| 3 | 2009 to 2012, 3009 to 3012 | 2 | 164 |

**The old build's first set is invalid:** steal took 45% of its processor time. Those eight seeds compare nothing, and they include 3002 and 3003, two of the three slowest above.

Each cell has the verdict, the seconds until in step, their ratio to the roofline, and the p99 in ms with its control in parentheses.

| Seed | ea1ff983 | ed253cf0 |
|---|---|---|
| 2001 | *Invalid.* Excluded: 56.0 s, 3.96, 2752.5 (175.1) | Excluded: 15.1 s, 1.09, 34.3 (117.8) |
| 2002 | *Invalid.* Excluded: 40.4 s, 6.25, 228.4 (148.5) | Missed: 12.4 s, 1.94, 66.6 (29.4) |
| 2003 | *Invalid.* Excluded: 45.4 s, 3.39, 157.7 (72.2) | Met: 16.8 s, 1.25, 22.4 (13.3) |
| 2004 | *Invalid.* Excluded: 21.4 s, 1.53, 90.6 (97.3) | Met: 7.8 s, 0.56, 47.4 (19.2) |
| 2005 | Met: 12.6 s, 1.35, 37.4 (22.8) | Met: 12.2 s, 1.32, 34.0 (20.2) |
| 2006 | Missed: 4.8 s, 1.48, 2015.2 (25.5) | Missed: 4.5 s, 1.41, 1245.2 (33.5) |
| 2007 | Met: 5.9 s, 0.70, 32.3 (8.1) | Met: 6.1 s, 0.72, 34.3 (7.8) |
| 2008 | Met: 16.0 s, 1.26, 28.0 (22.0) | Met: 15.5 s, 1.26, 28.8 (19.8) |
| 2009 | Met: 15.1 s, 1.12, 34.3 (14.1) | Met: 15.3 s, 1.13, 36.1 (14.3) |
| 2010 | Met: 9.3 s, 1.23, 24.1 (19.6) | Met: 9.0 s, 1.18, 32.3 (17.5) |
| 2011 | Excluded: 12.1 s, 1.54, infinite (8499.8) | Excluded: 11.0 s, 1.53, infinite (9830.4) |
| 2012 | Met: 7.4 s, 1.00, 38.9 (21.6) | Met: 6.9 s, 0.93, 35.3 (22.8) |
| 3001 | *Invalid.* Not finished in 150 s | Excluded: 19.7 s, 1.45, 102.4 (95.2) |
| 3002 | *Invalid.* Excluded: 104.6 s, 10.32, infinite (1278.0) | Missed: 26.7 s, 3.06, 356.4 (49.2) |
| 3003 | *Invalid.* Not finished in 150 s | Excluded: 22.2 s, 2.45, 143.4 (51.7) |
| 3004 | *Invalid.* Excluded: 32.5 s, 4.92, 174.1 (88.6) | Missed: 9.9 s, 1.50, 52.7 (25.7) |
| 3005 | Met: 13.0 s, 1.20, 25.9 (47.6) | Met: 14.4 s, 1.32, 24.8 (11.8) |
| 3006 | Excluded: 44.4 s, 2.94, 80.4 (117.2) | Missed: 26.3 s, 1.74, 72.7 (21.0) |
| 3007 | Excluded: 17.5 s, 2.13, 65.5 (305.2) | Missed: 11.1 s, 1.33, 53.2 (30.7) |
| 3008 | Excluded: 5.7 s, 0.44, 35.8 (61.2) | Met: 5.8 s, 0.45, 44.3 (20.7) |
| 3009 | Missed: 12.5 s, 1.57, 67.1 (17.5) | Missed: 10.8 s, 1.35, 71.4 (13.4) |
| 3010 | Excluded: 9.2 s, 1.11, infinite (7962.6) | Excluded: 9.3 s, 1.12, infinite (8028.2) |
| 3011 | Met: 16.1 s, 1.04, 23.3 (11.1) | Met: 15.8 s, 1.02, 21.4 (11.5) |
| 3012 | Missed: 35.9 s, 4.06, 62.0 (39.2) | Missed: 16.6 s, 1.85, 76.8 (41.5) |

Of those 11 seeds, nine have ratios within 0.12 of each other. The new build is faster on 3009 and 3012, which had at most 1 s of steal on both builds. Its p99 is higher on six and lower on five.
One run per seed cannot show a difference of a few milliseconds. Seeds 3009 and 3012 miss on both builds without steal, so the host alone does not explain the misses.

## Final result: 21 of 40 fresh seeds

**The goal of 38 in 40 is missed.** Seeds 5001 to 5045 ran at 1f44cc3f, in order and once each, after the [last changes](catch-up-tails.md). None had run before.
The generator, the roofline and the verdict are unchanged. No older build ran on these seeds, so the rise from 6 of 21 mixes the changes with the luck of the seeds.

Two ran at once, each on 8 reserved cores of a 32-vCPU EPYC whose other cores were busy, with `pacelog-lab survey --first-seed N --count 1 --data-dir /dev/shm`.
CPU steal took 3.7% of those cores' time, and 1 to 12% per seed.

| Met | Missed the p99 | Missed the time | Missed both | Failed or unfinished | Excluded, besides the 40 |
|---|---|---|---|---|---|
| **21** | 13 | 2 | 4 | 0 | 5 |

34 of the 40 were in step within 1.5 times the roofline, and 23 held a p99 of 50 ms.

Those that met the goal, as seed: time / roofline, p99 in ms. 5003: 1.29, 41. 5008: 1.18, 34. 5010: 1.35, 38. 5011: 1.17, 20. 5012: 0.53, 18. 5013: 1.08, 43. 5015: 0.52, 40. 5016: 1.41, 33. 5021: 1.26, 20. 5022: 0.51, 34. 5023: 1.09, 24. 5024: 1.24, 42. 5025: 1.28, 42. 5026: 0.41, 29. 5029: 1.02, 34. 5033: 1.35, 35. 5034: 1.42, 46. 5038: 1.13, 28. 5040: 0.44, 17. 5042: 0.89, 39. 5045: 1.18, 32.

### The misses

A producer keeps five batches per partition in flight. "Window limit" is the latency at which that allows the busiest stream's rate, computed from the scenario.
Above it, single records wait for a response and then share a batch. The load generator merges no batches of several records, so those queue without bound.

| Seed | Time / roofline | p99 (control), ms | Cause, as far as measured |
|---|---|---|---|
| 5004 | **1.57** | 2,343 (22) | Window limit 21 ms, unmerged. A replay raised the mean commit to 19 ms, and the queue grew from before the restart. Interrupted: two starts against a roofline of 5.4 s |
| 5007 | 0.46 | 1,311 (14) | Window limit 21 ms, unmerged, beside a replay and a stalling node that kept two groups. The p99 was 1,212 ms before the restart. The two causes were not separated |
| 5027 | **1.67** | 3,408 (27) | Window limit 19 ms, unmerged; the backfill raised the mean commit to that. Ending the bypass of 1,084 replicas took 5.5 s |
| 5041 | 1.12 | 3,244 (8) | Window limit 16 ms, unmerged; mean commit 15 ms. The queue began with two replays, before the restart |
| 5001 | 1.34 | 54 (28) | Window limit 11 ms; mean commit 24 ms. Two replays gave 53 ms before the restart |
| 5002 | 1.26 | 59 (22) | Window limit 3 ms; mean commit 21 ms. Two replays gave 54 ms before the restart |
| 5035 | 1.11 | 54 (26) | Window limit 6 ms; mean commit 18 ms |
| 5037 | 1.34 | 61 (22) | Window limit 14 ms; mean commit 21 ms, on a link of 12 MiB/s. 9% steal |
| 5019 | **2.42** | 54 (39) | Window limit 11 ms, and a round trip of 8 ms. Late commits held the sources' allowance at 0.35 to 0.40. Interrupted |
| 5020 | **2.67** | 137 (33) | 1,420 groups, four tails, two replays and 12% steal. Late commits held the allowance at 0.26. The wiped node also wrote 209 MB of WAL |
| 5028 | 0.51 | 69 (17) | Two replays on a link of 9 MiB/s: 139 ms before the restart |
| 5036 | 0.79 | 58 (24) | Two replays on a link of 25 MiB/s: 73 ms before the restart |
| 5031 | 1.14 | 55 (31) | Two replays: 48 ms before the restart |
| 5039 | 0.47 | 53 (8) | Two replays and a stalling node: 46 ms before the restart |
| 5043 | 1.40 | 56 (24) | Two replays: 49 ms before the restart |
| 5044 | 0.37 | 53 (10) | One replay: 35 ms before the restart. A window has only 150 batches |
| 5009 | 0.45 | 75 (8) | The sources still assumed 130 to 145 MB/s from the unlimited preload, for disks of 10. For one second, 10 to 20% of the commits missed |
| 5032 | **1.53** | 29 (17) | Of 15.8 s, the start took 1.1, and the last 1% with the end of the bypass 2.0 |
| 5030 | **198** | 15 (8) | The verdict's artifact: the first process had finished before it was killed, so the last roofline is 0.02 s. Both starts took 4.0 s, against the first roofline's 5.1. It counts as missed |

The five excluded seeds, 5005, 5006, 5014, 5017 and 5018, have unmerged streams with window limits of 4 to 11 ms.

### What stands in the way

- **Leaders do not see the wait in the producer.** In the first nine rows, the busiest stream's window limit is near or below the mean commit. Leaders committed at least 99.6% of the appends within 50 ms there,
  and in seven of them the allowance averaged over 0.85. The scheduler spends the latency budget up to the target, which such a producer does not have. A lower `latency.target` was not tried.
- **Replays use that budget before a catch-up starts.** 12 of the 19 misses have one. In 10 of those, the p99 was 46 ms or more before any node returned.
  [Counting the link's queue](catch-up-tails.md#what-failed) helped one such seed and slowed others.
- **The end of the bypass** takes seconds with about 1,000 replicas, while the disk is not full: in seed 5027, 200 replicas a second at 14 of 26 MB/s.

## Unthrottled disks

2.5 GB of random records in 100 groups on tmpfs, beside 5,000 appends/s, with three nodes on three reserved cores each of the same busy host. Seconds from the process's start until `/readyz`, in three alternating runs:

| Build | Seconds | Mean, GB/s | CPU steal over 32 vCPUs per run, s |
|---|---|---|---|
| 3c06bf10 | 3.9, 12.2, 5.0 | 0.64, 0.21, 0.50 | 5, 7, 59 |
| 1f44cc3f | 2.1, 2.2, 2.9 | 1.21, 1.16, 0.87 | 18, 17, 24 |

**The goal of 2 GB/s is missed,** by as much as [before](catch-up-bytes.md). The best half second reached 1.7 GB/s, and the first 0.2 to 0.5. The worst 1 s p99 of the new build was 20, 25 and 41 ms.

`network_card_replacement` and `hot_groups_catch_up` were not run for this entry. The model of the former, `compacting-rack`, still took 22 to 23 s against a roofline of 13, before the last two changes.
