# What a catch-up waits for on the fleet

## Problem

On 12 servers at 300,000 appends/s, a rack needed 5.4 times its limit after 60 s away. The receivers were half idle, and the sources held bytes that they had read and not sent.
That limit was an idle link's, so it was unknown how much of the distance was ours. [Where the time goes](where-the-time-goes.md#beside-a-measured-link) has the result.

## Method

`pacelog-fleet transfer` pulls plain TCP from the sources to the returning rack for 3 s, beside the load. Undisturbed machines received 150 to 370 MB/s, one with 16% steal 217, and one with 48% steal 118.

A build that was not kept logged both windows, each chunk's round trip, and each job's time in the queue, on the disk and before the loop, four times a second. It ran on a *slice* of six servers at the fleet's
load per server, and on twelve. Each returning server fetched about 355 MB. These runs were not verified, and each set of machines differs, so only rows of one set compare. Runs of one build differ by a second or more.
**No single change below has a gain on real machines that is clearly above that noise.** Each was chosen by its trace.

## The waits

| Wait | The trace | Change | Its gain by itself |
|---|---|---|---|
| The bulk writer waits for the loop | Without pacing, a chunk's receipt took 100 to 250 ms and a ping 40. A source with a loop delay of 50 ms sent 5 MB/s. The writer learns of free space once per batch, and `TCP_NOTSENT_LOWAT` let it write 128 KiB each time | The option is removed | `BenchmarkBulkBesideBusyLoop`, sender: 97-132 MB/s became 161-295. Slice: 6.8 s became 6.3 |
| The bulk reader waits for the loop | A receiver with a loop delay of 40 ms had 25 MB requested, while its sources' windows had room | It may post 4 MiB instead of 1 | The same benchmark, receiver: 44-46 MB/s became 150-164 |
| The send window yields to others' delay | Windows of 0.1 to 0.4 MB beside 100 MB/s of live traffic, with requests waiting for up to 1.2 s | The window keeps what the link sends within the jitter | Slice, with a floor of twice that: 5.7 s became 4.2 |
| The baseline is low by chance | A round trip of 17 ms fell to 14 just before the transfer, and the baseline to 9. At 22 ms the pacer then saw a queue of 13 | The jitter starts from the median round trip of the last 5 s, less the budget | Twelve servers, before the budget was subtracted: 4.9-5.1 s became 4.7-5.0, which is none. The jitter rose from 2-8 to 12-28 ms, on other machines |
| Requests reserve too much | Chunks of 0.5 MB answered requests of 1 MB, in a full window | A request is 1.25 times the gap's estimate | Model, four seeds: `noisy-rack` 3.4 s became 3.1, `stolen-rack` 4.1 became 3.7 |
| The last gaps stay with a slow source | 5 gaps took 1.5 s at 2 MB/s | A source changes to save 0.25 s instead of 1 | The same: 3.2 and 3.8 s. Twelve servers, with the previous row: 4.7-5.0 s became 2.9-3.1, once |
| The bypass ends after the transfer | 585 syncs took 0.4 s, and 2.7 s at 23% steal | Filled replicas leave in the last 2 s | The first replicas are in step about a second earlier. Twelve servers: 3.7-4.6 s without and 4.7-5.0 with, in runs that had no such tail |
| A throttle is guessed | Every loaded server guessed one about twice a minute. A receiver at 28% steal was held to 10 MB/s for 1.5 s | A node that no quorum needs drops a guess | Not separated. The five later traces of receivers that were read show no limit |

The model's figures in that table are from the logging build. It read the clock inside each job, which makes the model issue a job's operations without waits between them, so they are optimistic.
Without it, the last six changes together give these seconds until in step / worst p99 in ms:

| Row | Before | After |
|---|---|---|
| `noisy-rack` | 6.6/126, 4.8/119, 4.8/115 | 4.2/126, 3.9/119, 4.1/141 |
| `stolen-rack` | 4.1/146, 4.7/156, 3.6/214 | 4.3/201, 4.7/198, 4.1/189 |
| `jitter` | 7.9/36, 8.2/34, 8.9/33, 8.1/34 | 8.2/34, 8.8/32, 8.8/34, 7.5/35 |
| `slow-link` | 12.1/16, 12.0/15 | 12.1/18, 12.0/16 |
| `peak` | 8.5/9, 8.6/9 | 8.5/9, 9.7/9 |

## What failed

- **No pacing at all** took 9.0 and 9.2 s, against 6.4 and 7.5. The first guess, that only the send window held the sources back, was wrong: the writer did, and the slowest source then held half of the receiver's window.
- **Reno on the bulk lane:** 5.2 and 5.7 s, against 4.2 to 6.1 in two runs with the host's BBR.
- **A floor of twice the jitter, and the whole drift of the baseline.** Twelve servers took 4.7 to 8.3 s in two runs. But a source kept 2.5 MB in flight behind a standing queue of 52 ms, and the drift raised the p99 of the
  model's `jitter` from 33 to 37 ms. The floor is now the delay that the controller tolerates anyway.
- **Starting the receive window at 4 MiB** gained about 0.1 s on the slice, and `noisy-rack` went from 3.6/116 to 4.5/151.
- **No bypass** took 3.5 s on the slice, against 4.2 to 6.1, in one run whose sources were also faster. A node cannot know at its start that its disk has the time, and a slow disk needs the bypass.
- **128 instead of 64 stores in sync at once.** A disturbed source's backlog fell from 0.19 to 0.14, but receivers took 4.5 to 7.1 s against 4.7 to 8.3. Beside a process that took a quarter of one source's cores, its backlog was 0.16 either way.

## Why appends fail while a rack is away

| Cause | Measurement |
|---|---|
| **The busiest producers' own window.** The busiest sends about 6,400 records a second, in five batches at a time | With the generator's default of 64 records per batch it needs a latency below 50 ms: 1.2% of the slice's appends failed, 95% of them on one load machine. With `max-merge=900` none did. Batches then end at 256 KiB, which needs about 185 ms: two runs on twelve servers failed 4,592 and 34,119 appends, each on one load machine |
| **A source that loses a fifth of its time** | Its loop was 100% busy and 45 to 70 ms late. Its flush fell from 11 to 8 MB/s, its WAL grew from 60 to 100 MB, and at that backlog of 0.5 admission halved its appends. They waited for up to 9 s, and 0.9% of the run's failed, on all load machines. No server had the headroom to take its leaders |

In the second case a server with a backlog of 0.07 also queued appends for seconds. `GetSharedBacklog` lets a node whose own delay is high act on a peer's backlog, which would explain that; it was not traced. Neither cause was removed.
