# A backlog waits in the clients

This continues [stepdown-diagnosis.md](stepdown-diagnosis.md) and [fair-queueing.md](fair-queueing.md). Unless stated, figures are diagnosis: single runs on
reserved cores of a busy 32-core Xeon, or in virtual time. "The burst" is that entry's: 2,200 franz-go producers with a timeout of 2 s, 640 groups, disks of 12 MiB/s.

## Problem

An ideal queue delays the burst by 14 s, and a client waits for 3 s. A node refused up to 26,000 batches/s while it committed as few as 130, and a scan of all held flows took 29% of its CPU time.

## Where the backlog waits

| Option | Verdict |
|---|---|
| In the socket | The client's timer runs anyway, so it reconnects. Kept only for a connection's further requests |
| On the node: answer with a timeout and commit later | Not built. Clients would still upload the backlog every 1.5 s |
| Throttle each success by its bytes, as a quota does | Not built. The last pause follows the last work, which doubles the drain |
| Pause until the age at which others are served | Not built. After a burst, that age exceeds the remaining work |
| **Refuse with a throttle time from the refused bytes and the commit rate** | Chosen. A client returns with at least those bytes, so the node does not idle |

| Node 1 during the burst | Refusals/s | Metadata requests/s | Held MiB |
|---|---|---|---|
| Before, at 1,536 MiB | 10,000 to 26,000 | 610 to 870 | 26 to 67 |
| Throttle time, until 27 s | 2,400 to 4,500 | 170 to 490 | 8 to 12 |
| The same, with a later scheduler, until the drain | Up to 14,000 | 120 to 470 | Up to 33 |

- The pause was first bounded by half the time since the queue was last empty, and by 5 s. On a starved node the queue is often empty, because its groups are
  overdue and their flows parked. The bound is now half the batch's age, and 15 s.
- Java 4.4 and franz-go pause; librdkafka only reports the time. With timeouts of 1 s, 20 librdkafka producers and a Java one stored 60,000 records without an error.
  Sixty HTTP appends beside them all succeeded, within 0.91 s.
- Expiry is one heap of flows, and a retry is deduplicated only at its turn. Neither gain was measured alone.

## Oldest first

A group's retries pool their fair shares and use them by the time of the first attempt. Strict priority for retries would starve `acks=0`, and a two-level
queue would put a quiet producer behind its group's large batches; neither was built. franz-go holds a partition's next batch back until the retry succeeds, so that one inherits the age too.

| `TestLongBacklogWaitsInTheClientsAndDrainsInOrder`, when it was written | Refusals | Drain | p99.9 |
|---|---|---|---|
| Both | 17,094 | 16.4 s | 17.3 s |
| Without pauses | 30,226 | 17.3 s | 18.3 s |
| Without the order by age | 11,744 | 14.3 s | 18.2 s |

The order by age shortens only the tail, and here cost refusals and 2 s of drain; the cause of the latter was not found. Real bursts still have appends of every window among the last.

## The window enlarged itself

A probe could not drain a disk that other leaders and the flush kept busy. Its latency became the base, which sized the window. Commits then came in bursts, which the
rate's self-weighted mean took for capacity. In virtual time on disks of 3 MiB/s:

| Change | Highest base latency | Quiet p99 |
|---|---|---|
| None | 660 ms | 8.9 s |
| No rate above one window per latency | 145 ms | 0.72 s |
| Also subtract the transfer time of the WAL's queue | 35 ms | 0.52 s |

- The first change halved the rate of a steady load on a path of 200 ms. Samples are now weighted by duration when all are slow.
- Four more base latencies of room, for larger writes, raised a flood's quiet p99 to 65 ms. Three sync times do not.
- A new load starts with 10 ms of the disk's rate, and no longer waits. A backlog refills an empty window in two halves: 1 MB batches went from 86 to about 100% of a fast disk.
- No controller was removed, and these add three rules.

## Too few processors

Three nodes on one core, with 2,400 producers, never recovered: each accepted 2,000 connections/s from a full listen queue, and answered ApiVersions to clients that had given up.
Those connections are now reset when accepted. Bounding the readers per cycle to 64 a core, so that peers' frames pass them, moved the wait into the sockets:
open connections rose from 4,000 to 17,000, and commits were no faster. That run was disturbed by the host, and the change was dropped.

## Benchmark

3c06bf10 against 7974f601, which also has shards and the scheduler of device time; alternately, three runs each, on an otherwise idle 32-core EPYC. The four workloads ran at
once on separate cores. The two starved ones have three nodes, 140 groups and 2,400 producers, which send 3,000 appends/s except from 8 to 23 s.

| Workload | Measure | 3c06bf10 | 7974f601 |
|---|---|---|---|
| Two cores for all nodes, 32,000/s | Drained at | Over 65 s; about 63 and 63 s | 34, 33 and 34 s |
| One core for all nodes, 12,000/s | Drained at | Over 65 s; 28 and 50 s | 41, 37 and 42 s |
| | Leader changes | 31, 0, 46 | 0 |
| The burst, until 70 s | Appends acknowledged, of 488,418 | 362,458 to 381,525 | 413,043 to 420,681 |
| | CPU per append | 865 to 933 µs | 411 to 427 µs |
| 667 producers, 666 groups, four nodes | Worst p99 | 46.5 to 49.2 s | 46.0 to 46.3 s |
| | Longest gap of a group's acknowledgements | 27 to 29 s | 16 to 21 s |

One run on two cores changed 12 leaders. The best run on one core was the old build's.

## The drain still misses its goal

An ideal queue ends the burst at 43 s, so the goal is 60 s. In virtual time the nodes commit 9,300 appends/s, which meets it, at a quiet p99 of 99 ms. On ext4 they do not:

| Change, one run each | Drained at | WAL while nothing is flushed | Commit latency |
|---|---|---|---|
| The scheduler of device time | Over 86 s | | 55 to 300 ms |
| A deferred flush keeps 230 MiB of WAL instead of 77, among other commits | 84 s | 9.5 MB/s in 17 writes/s | 55 to 480 ms |
| No allowance for host delays while the WAL has a queue | 86 s | 7.7 MB/s in 21 writes/s | 44 to 120 ms |

- The disk has 12.6 MB/s, so each WAL write costs 14 to 18 ms beyond its bytes, where a sync takes 4. The file system's journal was the first guess, but is [a small part](#where-the-devices-time-goes).
  At that cost the goal needs writes of about 1 MB, and so a commit latency of 200 ms: it excludes a quiet p99 of 100 ms.
- While the flush writes 0.5 to 1.3 MB/s in small pieces, the WAL falls to 5 to 7 MB/s.
- Leaders that share disks still get unequal rates, 1,000 against 3,000 appends/s, so one of them drains last.

Other single runs after those changes:

| Workload | Result |
|---|---|
| 667 producers, 666 groups, a burst of 15 s | Drained at 61 s, where an ideal queue ends at 40 s |
| 1,000 producers beside 900 idle groups | The worst window had a p99 of 499 ms. No producer is evicted at this size |
| Records of 8 KB at 47% of the disks, on 12 cores | p99 of 29 to 38 ms, but 434 ms at the step of the load, and 69 ms under 7% CPU steal; 20 leader changes, [since explained](stepdown-by-outcome.md#overload-is-judged-by-the-outcome-too) |

## Where the device's time goes

One run of the burst on 8 cores, from `/proc/diskstats` and `/proc/fs/jbd2`. The table is one node from 20 to 28 s, while it deferred and flushed nothing: 23.5 WAL writes/s of 360 KB.

| Part | ms per WAL write | Share |
|---|---|---|
| The WAL's bytes, at 12.6 MB/s | 28.6 | 67% |
| **No request at the device** | 6.9 | 16% |
| One flush | 4.0 | 9% |
| The rest of the busy time | 1.8 | 4% |
| Other bytes, which include one journal transaction per write | 1.2 | 3% |

- The journal costs at most the last two rows, so recycled or prewritten files would gain under 7%. Neither was built.
- While the flush runs, the device writes as many bytes, but the WAL gets 5 to 7 of them per 8.6. At 37 s the flush wrote 1.6 MB/s, and 1.6 MB/s more belonged to no class of the scheduler, so probably to ext4's metadata.
- The deferral took full effect only 8 s after the burst's start. Until then the WAL got 3.7 and 6.1 MB/s in two periods of 4 s.

A second run timed the steps of each WAL write, on one node from 22 to 30 s. The device was busy for only 67% of that time. **The event loop causes the idle time:** records were almost always waiting.

| Step | ms |
|---|---|
| Starting the worker, sorting records and retaining files | 1 to 2 |
| The write | 31 to 35 |
| **From its end until the loop runs its completion** | 7 to 8 |
| **From the completion until the loop starts the next write** | 5 |

Larger writes amortize that. One run each added 100 ms to `getPipelineLatency`:

| Window | WAL while nothing is flushed | Drained at | In virtual time, at a quarter of the scale and 16 ms per sync: drain; worst quiet append in three periods of 2 s |
|---|---|---|---|
| As it is | 6.3 to 9.3 MB/s, over three runs | 84 to 86 s, in the runs above | 72 s; 244 to 340 ms |
| 100 ms more | 8.4 to 10.3 MB/s, over two runs | About 75 s | 60 s; 429 to 449 ms |

It was not kept: it still misses the goal, and every quiet producer pays the added time. The three leaders then drained at about 43, 75 and 62 s.

The next step costs no latency, and was not built. The loop would seal a payload at the end of a batch during a write, and the writer's thread would start it without the loop.
That could gain up to the idle share, 16 to 33%. The goal needs a mean of about 9.5 MB/s, so probably also a deferral that starts sooner.
