# Active producers were evicted beside idle groups

**Found by** a model that had not written the code, testing many stock producers at a steady load.

**Symptom.** With 1,000 producers on 36 groups beside 900 nearly idle ones, appends stopped for 30 s or were never acknowledged.

**Cause.** Each group got an equal share of the producer memory, 235 producers here, while five sixths of that memory
was unused. Most appends then needed a disk read. Up to 64 of those ran ahead of each WAL write, no metric counted them,
and a result was dropped after 2 s, so the retry of a refused append read it again.

**Fix.**

- The largest tables share what the smaller ones leave, and nothing is evicted for memory while the total fits.
- Such an eviction takes half of the table instead of a quarter, because each one syncs a file on every replica.
- The disk controller's read window bounds the concurrent lookups, from 8 to 64. They count as `cold_read`.
- A result stays for a minute after its last use, or until its producer is in memory again.

**Rejected, by reasoning.** Queueing lookups in the scheduler's `cold_read` class would put appends behind replays, and
a saturated disk guarantees that class only 16 jobs a second. A lookup still precedes admission, because a duplicate is
answered without a turn.

**Cost.** Up to 32,768 retained results per node, and a sort of the table sizes in each tick that finds them above the bound.

**Tests.** `TestIdleGroupsLeaveTheirProducerMemoryToBusyOnes`, `TestProducerLookupsCountAsDiskReads`,
`TestRetryReusesItsLookup`, `TestLookupsFitTheReadWindow`.
