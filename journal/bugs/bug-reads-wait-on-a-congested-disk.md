# Reads from disk wait for seconds while the flush lags

**Found by** the audit's `deferred-erasure` scenario, on a loaded host. Its reads have a timeout of 3 s, and got no answer for 90 s. **Open.**

**Measured** with that scenario on two cores, where it needs three: disks of 24 MiB/s, and a read of one record on each node every 9 s. One run each:

| Build | Longest read | Reads from disk on that node |
|---|---|---|
| Release 0.5.0 | 4.4 s | 1.6 MB/s |
| 3c78df51 | 4.1 s | 1.8 MB/s |
| a0cc9874 | Over 9 s | 0.4 to 0.7 MB/s |
| a0cc9874 without the WAL's erasure | Over 9 s | 0.5 MB/s |

A further run of the whole scenario passed these reads with 0.5.0, and two with a0cc9874 did not.

**Cause.** No read is starved: a lagging flush leaves reads a sixteenth of its own share, and about a dozen readers wait in one queue with chunks of 384 KiB. The flush lags for longer than in 0.5.0.
The bounds on its window between 3c78df51 and a0cc9874 would explain that; it was not traced.

| Option | Why not |
|---|---|
| A larger share for reads that have waited | It comes out of the goodput of appends, which are already throttled. Not built |
| The smallest read first | A page's size is unknown before it is read, so this read is estimated like the others. Not built |
| Smaller chunks in a long queue | They cost throughput on disks with slow requests. Not built |

**Test.** None in CI.
