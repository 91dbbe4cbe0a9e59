# Generated catch-up scenarios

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
