# The start and end of a catch-up, and replays beside it

## Problem

Only [6 of 21 fresh scenarios](generated-scenarios.md) met their goal, and 10 of the 15 misses had a replaying consumer. In the middle of a transfer, the receiver's disk was full.
The time went elsewhere.

## Method

The lab's `nodes.jsonl` gives each node's disk work by class per second. Real runs had 4 to 8 reserved cores of a 32-vCPU EPYC whose other cores were saturated, one run per build.
There, seed 3002 took 19.0 to 21.7 s on builds that hardly differ, at a p99 of 56 to 104 ms. "Model" is `BenchmarkGeneratedScenario` in `test/catchupmodel`, with one seed.
Cells are seconds until in step / worst 5 s p99 in ms. Seeds 3001 to 3024 served for tuning.

## Where the time went

Seed 3003 at 68409b15, real processes: three nodes, 824 compacted groups, live records at 29% of a disk, two replays. The roofline is 9.2 s, and it took 24.9.

| Seconds | The receiver's disk | Why |
|---|---|---|
| 0 to 1.9 | Reads 56 MB of WAL | It also read the newest file twice |
| 1.9 to 3.1 | Writes what it replayed | The sources had not started to defer |
| 3.1 to 17 | Backfill at 22 to 29 MB/s, beside live records | Only 5 to 13 MB/s for three seconds: a source had no read for 0.5 s, ended its deferral, and became slow |
| 17 to 24.9 | Compaction at up to 21 MB/s | Postponed passes resumed 1 s after the last backfill write. Each of the 825 syncs that end the bypass then waited behind their steps |

| Seed | Roofline, s | Taken, s | Cause |
|---|---|---|---|
| 3002 | 8.8 | 28.3 | Records of 300 random bytes shrink by over a quarter through their headers, so the sources did not defer, and sent 2 MB/s each. Once they did, the last 11 MB took 6 s, as references |
| 3016 | 15.2 | 38.6 | Three gaps stayed on one source for 10 s. Compaction of the three hot groups took 17 of each source's 67 MB/s |
| 3009, 3012 | 7.9, 9.0 | 11.7, 17.7 | Replays alone raised the p99 from 17 to 68 ms and from 40 to 100, on links of 14 and 15 MiB/s |
| 3018 | 12.4 | 21.4 | Before any node returned, the copies of 1,000 quiet groups tripled the WAL's rate for two seconds, at a p99 of 163 ms |

## Changes

In the order in which they were built. Each "before" has the rows above it.

| Change | Measured on | Before | After |
|---|---|---|---|
| A receiver postpones compaction until its bypass has ended | 3003, real: from the last byte until in step | 7.9 s | 3.4 s |
| A source's deferral outlasts 2 s without a read | 3003, real, the same run: seconds below 14 MB/s in mid-transfer | 3 | 0 |
| A replay's responses may fall to 32 KiB | Model: 3004; 3015; 3012; 3009 | 7.3/59; 7.7/46; 22.0/57; 8.8/47 | 7.2/48; 7.6/37; 17.2/51; 8.8/**55** |
| A waiting backfill defers a flush that saves less than half | 3002, real | 28.3/126 | 19.0/56 |
| A gap is also split if its requests wait for 200 ms | `TestIdleSourceSharesOneOfSeveralLargeGaps`; 3016, real | 7.0 s; 38.6/48 | Below 5.0 s; **38.2**/46 |
| Batches in memory that are older than 2 s count as a replay | Model, p99 before the restart: 3004; 3003 | 99; 83 at 68409b15 | 23; 49 |
| The bypass does not end early while backfill writes wait for 50 ms | 15 GB under a cgroup limit, time / roofline. The scenario also changed | 1.21 | 0.99 |
| A source with references sends from memory what it still has | Model: 3002; 3012; 3003 | 17.3/42; 20.7/49; 12.3/33 | 13.9/42; 16.8/49; 11.9/33 |
| Copies of quiet replicas are bounded per tick | Model 3018, and its p99 before the restart; model 3013 | 13.4/53, 121; 18.3/36 | 12.7/41, 36; 16.9/37 |
| A source postpones compaction while receivers wait for its disk | 3002: real; model | 19.4/104; 13.9/42 | 16.4/87; **13.9**/42 |
| A start reads the newest WAL file once | `TestOpenReadsTheNewestFileOnce`, bytes read for a log of 4.0 MB | 6.2 MB | Below 4.3 MB |

The response limit does not fall below what the node has sent in the network's budget, up to the earlier 128 KiB. A consumer that lags on a fast, busy node would otherwise get 32 KiB per round trip.

## What failed

- **Counting the link's queue in the lateness of commits** (3e4ed860). In seed 3009, clients had a p99 of 61 ms while leaders saw almost no late commit, because the response waits in that queue.
  It gave 47 instead of 55 ms in the model, and 56 instead of 69 in a real run. But `jitter` took 8.7 instead of 7.0 s, and seed 3012 16.8 instead of 14.7. The queue's mean instead of its latest sample gained nothing.
- **Bounding copies by the WAL's open bytes, and lifting the bound under pressure.** Half of the disk's budget gave a p99 of 193 ms: the WAL grew to the threshold, and all copies came at once. The bound now grows with the pressure.
- **Postponing a source's compaction whenever a receiver waits.** A hung read waits forever; `TestLeaderCompactsWhileEveryReplicaHasAHungRead` caught that.
- **Twice the weight for backfill reads** gained 4 to 10% on seed 3012, and nothing on 3002, 3003 or `compacting-rack` over three seeds of the model.
- **A deferral for backfill from a demand of 0.25, or with any number of sources,** changed nothing in the model. Why `compacting-rack` never defers was not found.

## What stands in the way

- **The start.** The WAL keeps 4 s of writes, so its replay and the flush of that take 2 to 3 s of a roofline of 6 to 16. A crash 3 s after the start repeats both, because the first process has not released the WAL yet.
  The [larger WAL of many groups](many-busy-groups.md) raised seed 3018's replay from 21 to 36 MB, and its start from 1.6 to 2.3 s.
- **Compaction of hot groups** must keep up with the appends, and the roofline charges nothing for it (seed 3016).
- **The end of the bypass** writes and syncs every replica: about 3 s for 1,080 on a disk of 19 MiB/s.
- **A wiped node's replicas leave the bypass one by one,** to be promoted. From then on it writes their live records twice (seed 3013).
- **Loads with little margin.** Seeds 3012 and 3020 have a p99 of 40 and 46 ms without a fault, and 100 and 77 beside replays before any node returns.
- **The load generator's five batches in flight.** In seed 3002, clients see a p99.9 of 100 to 230 ms while leaders commit nearly everything within 50. Its busiest producer probably queues.
- Loop delays that lower the fitted bandwidth, and a receiver's sampling for garbage, are [as before](catch-up-attribution.md#what-stands-in-the-way).
