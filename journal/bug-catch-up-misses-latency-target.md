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

**Still open on real processes.** On disks of 28 MiB/s, the catch-up now takes half the time, but the p99 of its first 5 s is 96 to 117 ms, against 67 to 78 in 0.3.0.
[The manual](../docs/performance.md#cost-of-the-fixes-of-040) has the runs.
