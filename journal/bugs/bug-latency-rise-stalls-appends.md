# Appends waited 6 s after commits became 200 ms slower

**Found by** a model that had not written the code, comparing the tests of 0.2.0 and 0.3.0; see [changed-tests.md](../changed-tests.md).

**Cause.** The window is the drain rate times a latency that includes the base latency, and three probes, 2 s apart, must agree on a higher base.
Until then the window and the rate lowered each other.

**Fix.** A sudden rise under a steady load that had room becomes a provisional base, of at most 500 ms. Any faster commit lowers it, so a stall
or a slower disk is corrected by the next probe. The longest wait fell from 6.1 s to 100 ms.

The window still filled before the first late commit. While no append commits, a steady load that had room and no queue now continues at its rate
for up to four times the latency target, so none waits. Without the condition on the queue, and with 500 ms, a slower disk had a p99 of 4.9 s.

**Failed attempts.** Each took a queue for a longer path:

| Condition for the rise | Result |
|---|---|
| Most admitted bytes had no backlog | Commits of 139 ms on a throttled disk |
| Commits paused before the window filled | The rise repeated itself, to a p99 of 2 s |
| That, after 2 s without a full window | The start of a flood counted, and the test of erasure under overload missed its deadline. The rate must now be steady too |

**Cost.** A disk that stalls and then stays slow has a longer queue until the next probe. In the model, a load of 7.5 MB/s on a disk that
falls to between 1 and 7 MB/s can have commits of seconds for over 10 s, both with and without the allowance for pauses.

**Tests.** `TestAppendsWaitNoLongerThanAnAddedLatency`, `TestSuddenlySlowDiskKeepsNoLongQueue`, and `TestLatencyWithoutAQueueLimitsNoLoad` with its old 6 s.

**Still open.** These bounds of 0.2.0 run again, as expected failures:

| Test | Bound | Now |
|---|---|---|
| `TestLoadFromIdleIsNotThrottled` | No wait | 6 ms |
| `TestLargeBatchesGetTheCapacityOfAFastDisk` | 90% | 72% |
| `TestBurstGetsFourFifthsOfTheDisk` | 80% | 73% |
| `TestFetchesOfManyGroupsFindTheirReadAheadsInAnyOrder` | 2 of 40 wait | 7 to 9 |

**Attempt for a load from idle.** Until the first commit, 300 MB/s on a fast disk looks like a flood on a slow one. A window of 1 MiB for any sudden load
left a wait of 2 ms. One of 2 MiB left none, but raised the p99 of quiet producers to 117 ms in
`TestQuietProducersKeepTheLatencyTargetBesideAFlood`. The wait of 6 ms is within the latency target and that is not, so the window stays.
