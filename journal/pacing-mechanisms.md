# What each pacing mechanism is worth

## Problem

[The first reduction](catch-up-controllers.md) left nine feedback loops on the disk and the link, with four setters for their inputs.
Slow disks with one queue took 2.3 times the roofline. Real runs were too slow and too noisy to judge single mechanisms.

## Method

`test/catchupmodel` runs three production nodes in virtual time on 17 combinations of disk, link and load. Its throttle grants separate
read and write budgets every 100 ms, as `blkio` does. Processors take no time. It gave 52 to 63 s for `queue-compacting`, where real
runs took 47 to 54. Cells are seconds until in step / worst 5 s p99 in ms, from one seed unless several are listed. Seeds differ by about
5 ms and 3%, and by 15% on slow queues. "Disk model" is `go test -v ./internal/storage/iosched`, in MiB/s / p99.

## Result

| | Before | After |
|---|---|---|
| Owners of the limits | Scheduler, limiters, engine, receiver | `iosched.controller`, `catchup.pacer` |
| Inputs from the node | Four setters, three meanings of redundancy | `load.Load`, and the table in `load/redundancy.go` |
| Feedback loops | 9 | 6: two rates, the WAL period, two windows, the replay limit |
| Estimators of the delay without background work | 3 | 3 |
| Named constants in the two packages, without enumerations | 93 | 90 |

The constants hardly fell: most mechanisms earned their keep, and the slow queue needed three more.

### Removed

| Mechanism | Row | With | Without |
|---|---|---|---|
| Adaptive stream count (now 12) | `slow-link`; `jitter` | 12.1/23; 6.9/35 | 12.0/13; 6.7/32 |
| Minimum of three delays | `jitter` | 6.9/35 | 6.7/36 |
| Hold of collapsed windows | `jitter` | 6.9/35 | 6.9/37 |
| Largest job in the stall threshold | `queue-compacting` | 27.2/52 | 26.7/51 |
| Second charge for stalled jobs | `queue-compacting`; `peak` | 27.2/52; 7.8/14 | 24.3/49; 7.8/18 |
| A rate below its peak counts as light load | `queue-compacting` | 27.2/52 | 26.0/47 |
| Saturation mode (now five times the budget) | `peak`; `queue-random` | 8.0/20; 8.5/22 | 7.7/20; 8.0/23 |
| The ambient probe's own rate (it now steers the one rate) | Disk model, shared disk | 13.6/47 | 14.7/46 |

The `queue-compacting` cells of this table and the next had the rejected bypass.

### Kept

| Mechanism | Row | With | Without |
|---|---|---|---|
| Ambient probe | Disk model, busy processors | 13/136 | 1/124 |
| A stall must repeat | Disk model, throttle with noise | 74/23 | 30/20 |
| Learned baseline; learned noise | The same | 74/23 | 36/20; 61/21 |
| A stall ends the interval | Disk model, 5 MiB/s throttle with delay | 4/213 | 4/285 |
| No job behind a late WAL write | Disk model, shared disk | 14/47 | 17/53 |
| Cuts end after three | The same | 14/47 | 13/50 |
| Adaptive WAL period | Disk model, limit on operations | 626/10 | 495/8, and the WAL alone fails its test |
| The rate settles at the device's limit | `queue-compacting`; `compacting` | 27.2/52; 18.8/28 | 29.9/55; 19.1/33 |
| Three rules for the flush of a new load | `queue-random`; `compacting` | 8.4/17; 18.8/28 | 8.4/23; 18.7/32 |
| Learned jitter | `jitter` | 6.9/35 | 7.9/29 |
| Three times the queue at a redundant receiver | `jitter` | 6.9/35 | 7.7/31 |
| Send window bounded by throughput | `random` | 6.6/16 | 6.6/26 |
| Replay limit | `replay`, MB/s / p99 | 150/27 | 512 KiB: 102/12. 4 MiB: 181/84. The windows' rule: 123/24 or 162/41 |

## One slow queue

Traces showed WAL syncs taking 40 to 50% of each disk. Compaction took 2 MB/s of each source, in every pause of 100 ms between reads.

| Step, in `queue-compacting` (roofline about 21.5 s) | |
|---|---|
| Start | 54.0/50 |
| WAL writes spaced by their delay budget during a backfill, alone | 50.6/50 |
| Compaction also yields to backfill writes, alone | 51.3/46 |
| Both | 46.3/47 |
| And the receiver is redundant on a slow network too | 34.0/47 |
| And yielding lasts 1 s, guaranteed jobs wait for the window, and a deferred flush is paced | 34.6/47 |
| And operations are split at two thirds of the window | 35.7/39 |
| And a redundant node's budget ignores the round trips | 31.3/39, 32.4/40, 33.8/40 |

**Rejected again: the WAL bypass on slow networks** (the commit "Bypass the WAL on slow networks too"). It gave 24.7 to 27.9 s at 39 to 41 ms.
But no third replica then hides a source's pauses: `queue-slow-random` had 52 to 55 ms instead of 42, and `shared-disk` 71 to 84 instead of 59.

Costs that remain, in three seeds each: `shared-disk` went from 19-25/59 to 12-14/62-67. `queue-slow-random` went from 26-28/43 to 19/43, but its p99.9
from 44-49 to 53-56 ms. Those pauses have the period of `wal.RetainFiles`, whose seven syncs precede a WAL write.

## Wrong guesses

- That the receiver's disk backlog need not shrink its window, because five rows did not change without that. On a slow queue the window then
  reached 32 MiB, and the sources read in bursts. It stays.
- That saturation was worth nothing. With a pause of 80 ms each second, eight seeds took 8 to 54 s, against 10 to 23 before. Neither sparing the read rate
  nor lifting the ambient cap helped. Each pause had lowered the remembered peak and the growth. A single pause above the latency target no longer does: 8 to 15 s.

## Replay of many groups

Decoding ran at 780 MB/s per core, and the node used half a core, so the consumer was waiting. A response holds four groups, and clients reorder
their groups between fetches, so read-aheads went unused until they filled their budget. A response now prefers what has been read ahead, and reads ahead what
the request lists first. Without replication traffic, the replay limit is its maximum at once.

## Real runs

In turn on an idle 32-core VM, with the rows side by side on one host disk, and before the rule for single pauses. The node returned 4 s after the
preload, not 10, so a first window can still show the lifted limits. Most `peak` and `compacting` runs were ended during the final verification.

| Row | Before | After |
|---|---|---|
| `queue-slow-json`, 1.5 GB | 12.4/39, 12.4/38, 12.3/59 | 7.9/39, 7.7/39, 8.0/40 |
| `compacting`, kernel limits | 18.8/12, 18.7/7, 19.0/13 | 18.3/15, 18.9/14, 18.8/59 |
| `peak`, 900 MB, kernel limits (1.11 to 1.15 times the roofline) | 18.0/18, 17.5/23, 17.5/20 | 17.3/44, 17.7/22, 17.3/73 |
| `queue-compacting` | Not repeated | 32.0/72 (1.53 times); two runs were ended unfinished at 31 s, with 49 and 55 ms |
| Replay of 100 groups of 3 MB, MB/s | 364, 425, 425 | 553, 554, 550 |

After its first window, `queue-compacting` had 42 to 48 ms. **The higher p99 of `peak` and `compacting` is unexplained.** It is in the last window, the 59 and
73 ms are from the same run, and the model does not show it. Another row deleting its data may be the cause; that was not checked.
