# Reads from disk waited for seconds while the flush lagged

**Found by** the audit's `deferred-erasure` scenario, on a loaded host. Its reads have a timeout of 3 s, and got no answer for 90 s.

**Measured** with that scenario on two cores, where it needs three: disks of 24 MiB/s, and a read of one record on each node every 9 s. One run each:

| Build | Longest read | Reads from disk on that node |
|---|---|---|
| Release 0.5.0 | 4.4 s | 1.6 MB/s |
| 3c78df51 | 4.1 s | 1.8 MB/s |
| a0cc9874 | Over 9 s | 0.4 to 0.7 MB/s |
| a0cc9874 without the WAL's erasure | Over 9 s | 0.5 MB/s |

**Wrong guess.** That no read was starved, and that a dozen readers merely shared a sixteenth of the flush's time. The scheduler's tests in virtual time showed two other causes.

1. After a WAL write has waited behind long jobs, classes without pressure hold back until the next write starts. A lagging flush does not, so it filled the window that they left, and the next write waited again.
   During a write, a read does not fit. That starved every class without pressure, backfill included. It applies only while no append queues.
2. The sixteenth was of the flush's weight. Compaction and materialization have up to 8 and twice 4 times that weight near a deadline, which left reads 0.4% of the time.

**Fix.** Nobody holds back while an urgent class is active. The weight of reads follows what pressure has added to all active classes, and grows from a sixteenth to a third of that
as the oldest read's wait grows from 0.25 to 1 s (`iosched/read_wait.go`). A read that has batches starts another chunk only if one as slow as its last would end within 2 s of its start.

| Longest wait of 12 readers on 24 MiB/s, in virtual time | A lagging flush | Also an erasure deadline |
|---|---|---|
| Before | 23.7 s | 22.6 s |
| Only the first change | 5.2 s | 22.6 s |
| Only the second | 23.4 s | 1.8 s |
| Both | 1.8 s | 1.8 s |

In the scenario, the six reads and three searches of files after the deadline took 70 s before and 14 s after. Those are single runs on three cores of a host whose load varied; both passed.

**Cost.** While reads wait for a second on a congested disk, they take up to a quarter of the jobs' time, which slows appends. The wait still grows with the number of readers, up to the timeout of 20 s.

| Option | Why not |
|---|---|
| The smallest read first | A page's size is unknown before it is read, so this read is estimated like the others. Not built |
| Smaller chunks in a long queue | They cost throughput on disks with slow requests. Not built |

**Tests.** `TestLaggingFlushStarvesNoClass`, `TestReadsWaitBrieflyAndLeaveMostOfACongestedDisk`, `TestReadOnACongestedDiskReturnsItsFirstChunk`.
