# Quiet replicas stayed active once their batches filled half of the memory

**Found by** a model that had not written the code, repeating the load that had made [appends to 20,000 partitions fail](../many-busy-groups.md) with a `memory-limit` of 512 MiB. No fault is needed.

**How it showed.** After 30 s of 2,000 appends/s of 1 kB, 7,900 replicas were active, the median append to another topic took 117 ms, and the slowest 971 ms. With a restart of one node, 13,000 were active and appends failed.

**Cause.** Only active replicas were synced to release memory, so none could become idle once the idle ones held half of the 102 MiB for unsynced batches. A replica that waited for a sync slot stayed active too.
Slots were refilled only in a visit of the active replicas, and visits become rarer with their number, so the syncs slowed as the need for them grew. Each sync also allocated 40 kB of aligned buffers, which were 40% of all allocations.

**Fix.** A replica is idle whatever it holds, and while it waits for a slot. If the memory is exceeded and idle replicas hold most of it, one pass selects among all of them, a sixteenth more than the excess (`node/flush/memory.go`).
Every tick refills the slots, and small buffers have a pool (`storage/segment/buffer.go`). The same load now keeps under 1,000 replicas active, with a median of 2 to 5 ms and at most 130 ms, in one run.

**Rejected.** A heap of the idle replicas by size would cost every activation, for a selection that is needed once per 6 MiB of appends.

**Left.** 10,000 appends/s of 1 kB to 20,000 partitions work with the default 4 GiB, at one core per node. With 512 MiB, the replicas take 200 MiB that no budget counts. The collector then took 64% of the CPU time, most appends were refused,
and the resident memory reached 559 MiB, in one run on 7 shared CPUs for three nodes. [The memory now stays within the limit](bug-replicas-outside-memory-budgets.md).

**Test.** `TestReplicasAreIdleAndSyncedWhileTheirBatchesFillTheMemory`.

## The erasure of the WAL at this size

One compacted topic with `max.compaction.lag.ms=10000` and 5 appends/s makes every replica [write a new base in each round](bug-erased-values-stay-in-wal.md). Beside 20,000 idle partitions, a round started every 7 s and took about 1 s.
A node used 12 to 30% of a core, and the slowest append took 49 ms. Beside 10,000 appends/s with 4 GiB, no append was refused in 45 s. Rounds are a second apart per MiB that their bases would copy, so this is no cliff, but
the WAL of such a busy node can keep a replaced value for minutes.
