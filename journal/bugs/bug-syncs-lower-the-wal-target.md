# Each sync made the next one due

**Found by** a model that had not written the code, tracing the known fall of throughput under overload while thousands of partitions are flushed to a slow disk.

**How it showed.** In virtual time, with 2,000 partitions, 200 MiB of memory and disks of 5 MiB/s, the goodput fell from 4.0 to 1.1 MB/s for 10 s. The unsynced batches meanwhile fell far below their limit, so memory did not require those syncs.

**Cause.** The WAL's target is [three times what new bases would copy](../many-busy-groups.md). A sync lowers that sum, the lower target makes more bases old, and those need syncs too. That ended only when every replica had synced.

**Fix.** The target follows the recent peak of the sum, which falls with a time constant of two minutes (`node/walwriter/limits.go`). The lowest goodput per 2.5 s rose from 1.07 to 1.80 MB/s, and the mean of a minute from 2.91 to 3.04.

**Cost.** The WAL, and so a replay, stays near its peak length for minutes after the load has fallen. The peak is unchanged.

**Left.** The goodput still falls to 45% during the first round of syncs. A first sync writes about 24 kB for headers, references and their alignment, for the 20 to 40 kB that memory holds of a replica. Less needs segments that replicas share, which is a new format.
`TestOverloadOfManyGroupsKeepsHalfOfItsGoodputDuringTheirSyncs`, with 5 to 10 kB per replica, remains an expected failure.

**Test.** `TestTargetFallsSlowlyAfterSyncs`.
