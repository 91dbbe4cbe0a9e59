# Catch-up on slow disks pushed the p99 past 50 ms

**Found by** the benchmarks, and by a model that had not written the code, testing catch-up on limited disks.

**Symptom.** In virtual time, the worst p99 of any 5 s in ms, and the seconds until in step, rounded up to 5:

| Disk, MiB/s | Appends, as a share of it | Node down | Catch-up before | Now | Seconds before | Now |
|---|---|---|---|---|---|---|
| 8 | 15% | 41 | 73 | 43 | 5 | 10 |
| 10 | 20% | 36 | 58 | 39 | 10 | 10 |
| 10 | 30% | 43 | 70 | 42 | 10 | 25 |
| 10 | 35% | 48 | 72 | 46 | 15 | 45 |
| 14 | 30% | 32 | 51 | 37 | 10 | 10 |

**Causes.** The disk controller allowed background work a fixed delay per WAL write. It did not see commits, which wait for both remaining
disks and may already be near the target. The sources had also [deferred their flush without need](bug-needless-deferral.md), so they read
2.2 bytes per byte sent, and up to 570 KB in one job.

**Fix.** While over 1% of the commits that a node leads take more than 80% of the target, it pauses between backfill jobs, down to a duty cycle
of one eighth. That floor ends a catch-up whatever delays the commits. There are no pauses if over 2% of the commits missed the target
before the backfill, or if the WAL misses it without any background work.

**Failed attempts.** One backfill job at a time gained 1 to 2 ms, and splitting operations at 64 KiB nothing. The pauses alone left 61 ms in the first row
and 52 ms in the third: one read of references exceeded the target.

**Cost.** Catch-up takes up to three times as long in the table. In `test/catchupmodel`, `queue-slow-random` went from 19 to 26 s, with a p99.9 of 49 ms
instead of 56, and `queue-peak` from 5.4 to 7.7 s. `queue-quarter-load` fell from 26 to 16 s, at a p99 of 24 ms.

**Limits.** A node that leads no group has no commits to measure. References from a deferral that was needed still read slowly. Processors take no time
in these models, and the benchmarks on busy servers, like the one that starved, were not rerun.

**Tests.** `TestCatchUpOnSlowDisksKeepsTheLatencyTarget`, `TestCatchUpEndsBesideALoadThatNeedsMostOfTheDisks`,
`TestBackfillPausesAreBoundedAndEndWithTheLateCommits` and `TestBackfillDoesNotPauseForALoadThatMissedTheTargetBeforeIt`.

## The first seconds

**Symptom.** On real processes with disks of 28 MiB/s, the p99 of the catch-up's first 5 s was then 96 to 117 ms, against 67 to 78 in 0.3.0.

**Cause.** The end of a gap is still in the sources' memory, so each query made them flush that group. A returning node asks for all groups at once.
In a trace of real processes with the deferral off, the flush pressure of both sources rose from about 0.15 to 0.6 within half a second. Such a backlog raises the floor of the write rate
and starts a deferral, and from 0.25 on the deferral's syncs are not paced. The pauses between backfill jobs reach none of that. In 0.3.0 the sources were already deferring, and flushed only references.

**Wrong guess.** That backfill starts too fast. In the trace it read about 2 MB/s. The first model did not show the bug either: its returning node opened its stores slowly, which spread the queries.

**Fix.** Requested flushes wait in a queue. They start while the flush pressure is below 1/32, and at 1 MiB/s under any pressure. The metadata group does not wait.

**Result.** In virtual time, with 96 groups and 6.4 MB/s of appends, the first window's p99 in ms:

| Disk, MiB/s | Sync, ms | Before | After |
|---|---|---|---|
| 28 | 3.3 | 46 | 25 |
| 24 | 3.3 | 49 | 47 |
| 28 | 4 | 59 | 40 |
| 30 | 4 | 58 | 26 |
| 32 | 4.5 | 62 | 34 |

In one real run with the deferral off, the pressure rose from about 0.25 to at most 0.36. That host was too busy to measure latency.

On a separate VM, two of three runs had a worst p99 of 29 and 30 ms, and were in step after 24 and 26 s. The third, during which the VM waited 710 s for its host's processors,
had 76 to 638 ms with the node down and up to 193 ms afterwards, and was not in step after 80 s. It was not repeated.

**Cost.** By calculation, a source with the default memory starts about 32 MB/s of requested flushes, so the ends of short gaps can arrive about a second later on a fast disk.

**Limit.** A source that misses the target before the catch-up can miss it in the first window too: 70 ms in one of four model runs with compaction, after 137 with the node down.
Its flush was deferred, and without a backfill the syncs of a deferred flush are not paced. Pacing them on every slow device gave 40 and 53 ms there, but that catch-up took 60 s instead of 25,
and the effect on an overload was not measured. It was not kept.

**Tests.** `TestStartOfACatchUpOnSlowDisksKeepsTheLatencyTarget` and `TestRequestedFlushesStartSlowlyUnderALastingBacklog`.
