# Abandoned Produce requests delayed their own retries

**Found by** a model that had not written the code, profiling [the slow drain after a burst](bug-slow-drain-after-burst.md).

**Symptom.** With 2,200 producers and default settings, a node had up to 13,782 connections, refused new ones, passed its memory limit and appended almost nothing.

**Cause.** A client whose request waited too long for memory closed its connection and sent the request again. The node still admitted the
first copy, which held the memory for up to 2 s. The retry waited behind it and timed out too, so closed connections accumulated.

**Fix.** A Produce request is discarded if the server has delayed it beyond its own timeout and the client has closed the connection. So are the
later requests of that connection, except those with acks=0. A first version lacked the timeout, and would have failed clients that half-close.

Each row is one run per build, at load averages of up to 285. The smaller bursts had 700 producers, 200 groups, values of 9 KB and `--memory-limit 160MiB`,
and both builds ran at the same time.

| Burst | Most connections before | After | Drain |
|---|---|---|---|
| 2,200 appends/s, first version of the fix | 8,192 | 2,054 | 38,073 appends unacknowledged before, none after |
| 2,200 appends/s | 1,654 | 1,646 | Both drained |
| 3,200 appends/s | 8,192 | 2,384 | Neither in 160 s; equal bytes written |
| The original, at different times | 13,782 | 4,452 | 62,324 unacknowledged before, 47,466 after |

In the last row, the peak RSS fell from 529 to 457 MiB, the CPU per append from 1,782 to 938 µs, and leader changes from 374 to 0.

**Cost.** A client that closes without waiting for its acknowledgements loses such requests. Closed connections still wait for their turn to be read.

**Test.** `TestDelayedProduceIsDiscardedOnlyAfterItsTimeoutAndAClose`.
