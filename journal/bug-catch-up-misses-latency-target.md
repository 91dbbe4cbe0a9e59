# Catch-up on slow disks pushes the p99 past 50 ms (open)

**Found by** the benchmarks, and by a model that had not written the code, testing catch-up on limited disks.

**Symptom.** In virtual time, on disks of 10 MiB/s, the worst p99 of any 5 s was:

| Appends, as a share of the disk | Node down | Catch-up | Without deferral | With at most 10 reads/s per source |
|---|---|---|---|---|
| 20% | 38 ms | 61 ms | 47 ms | 44 ms |
| 30% | 46 ms | 76 ms | 61 ms | 50 ms |

**Cause.** The disk controller allows background work a fixed delay per WAL write. It does not see commits, which wait for both remaining
disks and may already be near the target.

**Attempts.** One backfill job at a time gained 1 to 2 ms, and splitting operations at 64 KiB nothing. Spacing the sources' reads works, but allows only
about 1.3 MB/s each. It would need the commit latency as its signal, and must not starve a catch-up where the host causes the delay.
That was not built, because no quiet machine was available to check it.

**Starvation.** In the same model, catch-up ended within 30 s at loads up to 55% of the disk. The benchmark that starved was not rerun.

**Tests.** `TestCatchUpOnSlowDisksKeepsTheLatencyTarget`, an expected failure, and `TestCatchUpEndsBesideALoadThatNeedsMostOfTheDisks`.
