# Fast producers of large batches took a node past its memory limit

**Found by** `TestClientsStayWithinTheMemoryLimit`, which failed now and then on a busy host, also in 0.3.0.

**Symptom.** 100 producers of compressible 1 MB batches took a node to between 443 and 551 MiB, under a limit of 512.

**Causes.**

- Synced batches stayed in memory for 250 to 500 ms for tailing consumers, with no bound in bytes. A trace showed over 110 MiB of them.
- The WAL's buffer grew entry by entry, which allocated 3.1 GB for 0.9 GB of batches.
- The buffers of the flush and of WAL compression never waited for the collector.
- What is allocated during a collection counts as live, so this garbage also raised the soft limit by up to 64 MiB.

**Fix.** Each tick drops the oldest synced batches beyond a 32nd of `memory-limit`. The WAL's buffer grows once per record. The flush of
batches from 512 KiB, and the compression of WAL writes above 5.3 MiB, wait for a collector that is behind. Large allocations go by the
base soft limit, and keep the runtime at it for a second.

**Results.** Peak RSS in MiB, from 10 to 20 runs each, at load averages of 54 to 129 on 32 cores:

| Design | Peak |
|---|---|
| Before | 443 to 551 |
| Reuse the large WAL buffers (rejected: the node then took appends faster, and cached more) | 548 to 747 |
| Base limit for large allocations, the flush waits, and unsynced bytes are checked between ticks | 431 to 532 |
| Base limit for large allocations, the flush waits, bounded cache, one growth per record | 419 to 450 |
| And the soft limit does not rise | 406 to 470 |
| And WAL compression waits (chosen) | 386 to 432 |

Two wrong guesses made no difference and were removed: checking unsynced bytes between ticks, and sharing codecs between cores instead of using `sync.Pool`.

**Cost.** At high rates, a consumer that is less than 250 ms behind may read from segments. Near the soft limit, a large WAL write can take
one collection longer. A burst of small appends beside large requests has no more room for garbage than in 0.3.0. The margin is measured, not proven.

**Tests.** `TestSyncedBatchesInMemoryAreBoundedInBytes`, `TestLargeAllocationsKeepTheBaseLimit`, and the unchanged test above.
