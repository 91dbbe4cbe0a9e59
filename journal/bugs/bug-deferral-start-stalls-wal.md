# The start of a deferred flush stalled the WAL

**Found by** the model that worked on catch-up latency, in a trace of every request to a modelled disk under ext4.

**How it showed.** Three nodes had 120 groups, 8,200 appends/s of random bytes and disks of 32 MiB/s, and one was down. Each of three deferrals began with a WAL write of 70 to 139 ms,
and those 2.5 s had a p99 of 100 to 160 ms at the leaders.

**Cause.** Writes of references start unpaced under pressure, because they take a few pages. But a replica's first one contains the batches from before the deferral: 67 such writes had 32 to 160 KB.
A lagging flush's window also grew with the time of a WAL write, which grows with that window. At full pressure and a live load of a quarter of the disk, that has no fixed point.

**Fix.** References start unpaced only if they take at most a 16th of their batches. Until appends wait for admission, the window grows by at most 1.25 WAL writes.

| One run each, 8,700 appends/s | Longest WAL write, ms | The three worst p99s of 2.5 s, ms |
|---|---|---|
| References paced | 108 | 170, 120, 84 |
| And the window bounded | 61 | 102, 57, 54 |

A run at 8,200/s with the first change started no deferral, so it compares nothing. The virtual-time model never wrote such references, and did not show the first cause.
At loads beyond the disk, it had a p99 of 315 instead of 483 ms with the bounded window in one scenario, and 739 instead of 627 in another.

**Cost.** A backlog of the flush drains more slowly until admission queues appends.

**Test.** `TestReferencesThatContainTheirBatchesArePaced` covers only the rule's predicate. The bound on the window has no test of its own.
