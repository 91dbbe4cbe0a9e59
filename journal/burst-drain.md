# Draining a burst

This continues [backpressure.md](backpressure.md). "The burst" is 22,000 appends/s for 18 s from 2,200 franz-go producers into 640 groups, on three nodes with ext4 on modelled disks of 12.6 MB/s and 3 ms per flush.
An ideal queue ends at 44 s, and the goal is 60 s. Real figures are single runs on reserved cores of a shared 32-core EPYC.

## Result

| Measure | Goal | ea1ff983 | Now |
|---|---|---|---|
| The burst drains at, on 10 and 14 cores | 60 s | 84 to 86 s, on a Xeon | **67 and 67 s** |
| On 8 cores, side by side, with 100 more appends/s | | 77 s | 74 s |
| A quiet producer beside it, p99 per 5 s | 100 ms | 240 to 640 ms, on a Xeon | **86 to 151 ms, and 578 ms in the window of the onset** |
| 667 producers and 666 groups on four nodes drain at | 60 s | 61 s, on a Xeon | 57 s; 61 s on a busier host |
| In virtual time, as a multiple of the ideal queue's time | 1.5 | 1.92 | 1.43 |
| In virtual time, goodput as a share of the disk | 80% | 74% | At least 80% |

Only the second row compares equal hosts. It suggests that most of the first row's difference is the host's.

Other single runs:

| Workload | Result |
|---|---|
| Records of 8 KB at 47% of the disks, on 12 cores | p99 of 12 to 29 ms per 5 s, and 46 ms at the step of the load |
| 1,000 producers beside 900 idle groups | p99 of 41 to 138 ms |
| Three nodes on two cores, 32,000 appends/s for 15 s, tmpfs, two runs | The worst p99 was 4.0 and 2.6 s, against 1.0 and 4.5 s for ea1ff983. Resident memory peaked at 926 and 871 MiB, against 1,564 and 2,184 |
| The same at 60,000 appends/s for 8 s | Both builds drain at about 25 s, which is 30,000 appends/s. So goodput does not fall with twice the load |

## Each change

| Finding | Change | Gain by itself, in virtual time |
|---|---|---|
| The scrubber's guaranteed 256 KiB/s, or its 1 MiB/s whenever no append queued, took 10 to 60% of a slow disk. References make its reads larger still | It pauses while appends queue or the flush is deferred, within its daily allowance | 1.92 to 1.63; 74 to 79% |
| A retry that was refused again counted again, so the schedule stayed at its bound of 15 s. The last clients paused for 7 s beside an empty queue | A pause is the time to commit the bytes that are paused now | 1.63 to 1.43, for a fifth more refusals in another test |
| A flush backlog had to last 500 ms to start a deferral | At once if most commits miss the target | 79 to at least 80% |
| The deferral kept the highest estimate of the bandwidth. One of 132 for a disk of 50 MB/s ended it, and WAL writes then took up to 198 ms | Only the estimate from before the deferral is kept | Real, at 47% of the disk: the worst p99 after the start fell from 136 to 53 ms, on a busier host |
| When a deferral ended, the WAL's target fell from 230 to 13 MiB, and all replicas wrote a base and synced at once | It falls over 10 s | Not measured alone |

[Files are added beside the writes](wal.md#files-are-added-beside-the-writes) too.

## What did not help

| Attempt | Result in virtual time |
|---|---|
| Pauses of 0.5, 1.5 or 2 times that length | With 1.5 and 2 the drain took 1.49 and 1.55. With 0.5, refusals rose by over half |
| Shorter pauses for older retries | The same p99.9, within 0.5 s. Fair shares between groups set it, not the pauses |
| A retry counts as backlog even if it is admitted at once | 1.46. In real runs it would shrink the window, whose prompt share is 0.3 to 0.7 |
| No probe while the WAL's queue explains the latency | 1.3% more throughput. Not kept |

**A wrong guess:** a writer that starts the next payload without the loop was expected to gain 16 to 33%. That idle time came from a loop without a free processor.
On 10 cores or more, a WAL write is at the disk for 91 to 99% of the time, so it was not built.

## What stands in the way

While nothing is flushed, the WAL makes 25 writes a second of 380 KB, and each costs 7 to 8 ms beyond its bytes:

| Part | Share of the disk's time |
|---|---|
| The WAL's bytes | 76% |
| The flush of 3 ms | 8% |
| The journal commit that a new extent needs, and the model's cost per request | 11% |
| No write at the disk | 5% |

That alone gives 9,200 appends/s and a drain at 59 s. Then, from 138 MiB of WAL on, each of the 640 groups creates a segment for its references and syncs it. For 14 s the WAL gets 6 to 8.5 MB/s, which adds about 5 s.
Bases with the producer tables take a tenth of the WAL in the next round.

Only larger writes amortize the fixed cost, and a quiet producer waits for two of them:

| Window, in virtual time with 7 ms per sync | Appends/s | Quiet p50 | Quiet p99 after the onset |
|---|---|---|---|
| Three sync times, at most 25 ms | 9,060 to 9,270 | 55 ms | 87 to 110 ms |
| Six, at most 50 ms | 9,750 to 9,870 | 79 ms | 130 to 148 ms |

So each goal can only be met at the other's expense, and the window stays. Carrying references in the WAL's bases would remove the segment syncs, but changes the format, recovery and salvage.

At the onset, every group looks quiet and passes the queue, so the window is exceeded by up to three quarters for 0.3 s. Segment writes from before the deferral take up to half of the disk for another 1.5 s.

## A second look

No change came of it. `overload_burst` offers 26,667 appends/s from 15 to 30 s to 666 groups on four nodes with disks of 12 MiB/s. An ideal queue ends at 40 s, and the p99 must be 50 ms from 60 s on.
It ran twice on 8 cores of a shared host; the first run was stopped before its report.

| Phase | One node's disk, in the first run | p99 per 5 s, ms, in the second run |
|---|---|---|
| Before the burst | The WAL writes 2.4 to 2.7 MB/s | 39 and 41 |
| The first 150 MiB of the burst | The WAL takes 8.8 to 9.3 MB/s in 21 to 23 writes/s, and nothing is flushed | |
| The first round of syncs, for 16 s | 7.9 to 8.4 MB/s, and the flush 0.3 to 0.7 | |
| Drained, at about 55 and 59 s | | |
| 60 to 70 s | The deferral ends, and the flush writes 1.4 to 2.3 MB/s | **80 and 74**, with 3 and 8% of CPU steal |
| 70 to 100 s | WAL 2.2 to 3.0 MB/s in 40 to 86 writes/s, the flush 0.5 to 3.3, and reads of references up to 1.5 | **77 to 287**, with 13 to 21% of steal |
| 100 to 110 s | The same | 49.5 and **50.2**, with 2 to 4% of steal |

- The second run's drain took 1.8 times the ideal queue's time. Avoiding the round of syncs would gain about 2 s. The rest is the fixed cost of each WAL write, as above.
- The base load alone leaves 10 ms of the target, and the references are replaced for the rest of the run. In virtual time, the same phase has a p99 of 35 to 42 ms after one window of 53.
  A lower guaranteed share for that work might win the last windows, but the host's steal was larger than any such gain, so it was not tried.

**The onset** is reproduced by `TestQuietProducerKeepsTwiceTheLatencyTargetAtTheStartOfABurst`, where the quiet p99 of the first 2 s is 333 ms. Two changes were tried on that load, each while the WAL has
a long queue. The figures are the worst quiet append of the first 5 s, in virtual time:

| Change | ms | Appends committed |
|---|---|---|
| None | 401 | 44,147 |
| Traffic without a backlog no longer widens the window | 1,355 | 48,096 |
| Appends that pass the queue get 1.25 windows instead of 2 | 1,705 | 43,935 |
| Both | 1,300 | 43,068 |

All were worse. The likely reason is that a quiet append then finds no room to pass, and waits among hundreds of groups that have had as little service as its own. No order can tell those apart until each has used its share.
