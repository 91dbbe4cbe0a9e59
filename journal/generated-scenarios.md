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
All finished, and 14 within 1.5 times the roofline. The earlier build did not run on these seeds, so the fall from 16 of 23 is not attributed to the seeds, the host or the code.
Seed 3003 alone ran on both, side by side on another machine: 3.21 times at 153.6 ms on ea1ff983, and 3.00 times at 58.9 ms after it.

| Missed by | Seed: time / roofline, p99 in ms |
|---|---|
| Time | 3003: 2.69, 49. 3013: 1.97, 46. 3016: 2.81, 46. 3022: 1.67, 47 |
| Both | 3002: 3.07, 58. 3006: 2.05, 76. 3012: 1.87, 79 |
| Latency | 3001: 1.41, 95. 3004: 1.50, 51. 3007: 1.40, 55. 3009: 1.33, 65. 3015: 0.44, 53. 3020: 1.24, 94. 3023: 1.26, 194. 3024: 1.41, 2949 |

The three slowest, 3002, 3003 and 3016, have three nodes, compaction, and live records at 23 to 29% of a disk. The roofline charges their two sources neither for the flush nor for compaction.
