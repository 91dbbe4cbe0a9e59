# The cycle of a saturated loop

This continues [shards.md](shards.md).

## Problem

With one of three nodes down at 120,000 appends/s, each of the others leads 60,000/s. It used 2.7 to 3.8 cores, but its loop was 90 to 100% busy, and the p99 was 72 ms on an idle machine.
A WAL write took 0.6 ms, and one started every 4 to 6 ms. A commit needs about four cycles, and a client sees twice the leader's mean, because it waits for the poll and for the earlier answers on its connection.

A trace of the loop showed why cycles were long. Tasks had 0.5 ms per batch, and no socket was polled until the last of them had run. Two or three shard runs of 2 ms each so passed between two polls, while the peers' entries and acknowledgements waited in their sockets.

## Options

Three nodes, of which one is down, 500 groups, 200 franz-go producers, tmpfs, on an idle 32-core EPYC. Each cell has three runs, of which the window from 5 to 10 s counts. The host disturbed the first of the second row.

| Variant | p50, ms | p99, ms | CPU per append, µs |
|---|---|---|---|
| ea1ff983. Its first run was the machine's first, with memory that had never been touched | 2,710; 50; 40 | 9,130; 118; 76 | 94; 70; 69 |
| With a smaller heap and the changes to admission | 39; 40; 38 | 72; 74; 72 | 69; 67; 68 |
| Tasks for up to 5 ms per batch | 50; 34; 34 | 818; 61; 64 | 63; 67; 67 |
| **Also threads from 128 units of work instead of 384, one per 64 instead of 96, and 0.3 ms of spinning at the barrier** | 36; 27; 26 | 66; 50; 49 | 72; 72; 72 |
| Instead one thread per 24 units, and three helpers that spin for 2.5 ms between runs | 38; 28; 39 | 74; 54; 80 | 104; 106; 105 |
| Also cycles of at most 1 ms | 35; 26; 29 | 74; 50; 64 | 105; 108; 106 |
| That, with tasks for 0.5 ms | 33; 28; 31 | 67; 55; 61 | 108; 110; 108 |

The spinning helpers were an experiment, and were not committed.

## Whole workloads

Single runs of 9eb4c096 on 22 cores of a busy machine, which the nodes shared with a generator that took 7 to 8 of them. Neither meets 50 ms.

| Workload | p99 per 5 s |
|---|---|
| One of three nodes is stopped from 10 to 40 s, at 120,000 appends/s | 135 to 334 ms until it has stopped; 63 to 78 ms with two nodes; 95 ms during the catch-up, which took 7.5 s; 32 ms at 80,000/s |
| Six nodes at 120,000 appends/s | 146 and 155 ms, against 179 and 221 ms for ea1ff983. The generator's own lag was 17 to 34 ms |

## Wrong guesses

- Late helpers seemed to be the limit, because a shard run used 2.5 of 9 threads. That was on 20 cores that the generator shared. On an idle machine it uses 3.9, and with spinning helpers the loop only waited longer at the barrier.
- The queue of admission was expected to matter. No append entered it in the sampled second of any run.

## What stands in the way

In the chosen variant, of each second:

| The loop | Seconds |
|---|---|
| Shard runs on several threads, for 1.36 s of work | 0.35 |
| Tasks: admission, splitting frames, the tick and completions | 0.28 |
| Answers, reads, merges and frames | 0.14 |
| Polls | 0.06 |
| Shard runs on the loop alone | 0.04 |
| Asleep | 0.13 |

A cycle is its fixed cost divided by the idle share, so it is 2.5 ms and grows quickly with any further load. Only less serial work per append shortens it.
