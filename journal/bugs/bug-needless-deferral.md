# The flush was deferred at a quarter of the disk's bandwidth

**Found by** a model that had not written the code, testing catch-up on limited disks.

**Symptom.** A returning node was backfilled from references, which read slowly. Catch-up took 61 s with a p99 of 84 to 123 ms,
against 27 s and 33 to 36 ms in a build that never defers.

**Cause.** Slow WAL writes for 30% of three intervals started a deferral. On a disk of 10 MiB/s, one flushed block of 147 KB
delays a WAL write by 14 ms, against a threshold of 8, so that happened at a third of the bandwidth. The deferral then
ended only once the disk had shown 1.85 times the WAL's rate, which a steady load that is written once never shows.

**Fix.** Slow writes start a deferral only while appends queue or the flush is behind.

**A second cause.** When 20 groups filled a block at the same time, the flush was behind for one interval, which started a deferral at 15% of the
bandwidth. Unless appends queue, the backlog must now last for 500 ms. At 55% of a disk of 10 MiB/s, where the deferral is needed, the
p99 of the load's first 5 s rose from 74 to 133 ms.

**Rejected, by reasoning.** Ending a deferral whenever a peer needs backfill: at a load that needs the deferral, each attempt delays appends for seconds.

**Cost.** A burst is written twice until appends have queued for the latency target.

**Tests.** `TestFlushIsNotDeferredAtAQuarterOfTheBandwidth` and `TestCatchUpOnSlowDisksKeepsTheLatencyTarget`.
