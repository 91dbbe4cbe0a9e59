# Fair queueing and one window

This replaces the third design of [admission.md](admission.md). [admission-window.md](admission-window.md) has later changes to the window and the rates.

## Problem

That design guessed a workload's intent through six classes, and had been tuned with the lab's own client: one partition per
request, retries after 10 ms. Stock clients broke it. Hundreds of connections below 1 MiB/s each bypassed the window. A refusal
after 10 ms on a shared connection cost franz-go seconds of backoff. Nothing saw a saturated event loop.

Unless stated, figures are single runs of the shipped binary under kernel limits, with three nodes and the clients on one 8-vCPU
virtual machine. "Quiet" is the client's p99 over the run, and includes franz-go's linger of 10 ms. The deferred flush
arrived between the second and third table; the goodput above 50% of a disk is its gain, not admission's.

## Holding, refusing or not reading

| Answer to overload | What stock clients do | Use |
|---|---|---|
| Refuse | Back off, refresh metadata, then send the batch and its four successors again | Only at three quarters of the request's timeout. The flow keeps its progress |
| Hold | Wait, and form larger batches. Later responses of the connection wait too | The default |
| Do not read | The same, without the server's memory, and the request's timeout has not begun there | Once a connection's appends wait for 500 ms. Its requests then take memory from the large pool, so quiet connections are still read |

The price is that quiet groups wait for busy ones on a shared connection: p99 4.5 s in `gateways`, against 0.25 s on their own.
`flood` on shared connections still holds 34 to 38 ms, because it has only 1.3 MB in flight.

## The queue

Self-clocked fair queueing over (group, sender), where a flow's cost is multiplied by the number of its group's flows.

| Option | Verdict |
|---|---|
| Deficit round robin over groups, then connections | Not built. A quiet producer in a flooded group waits a whole round: by calculation 43 ms for ten groups of 64 KB batches |
| Start-time fair queueing | Not built. 400 new connections would all go first |
| Finish times, with a charge on the virtual time for each append that passes | Built (`41c1e22`). A 900 KB batch that waited for its rate blocked quiet groups: 811 ms in `disk` |
| Finish times, with 16 KiB of credit per group | Chosen. With 64 KiB of credit and the next table's first change: 217 ms |
| One flow per connection | A producer's new records overtook batches that were held for its closed connection, and the simulator saw one of those answered as a duplicate. A Kafka producer now has one flow |

## The window

It is a fixed part plus the drain rate times an allowed latency. The fixed part makes leaders that share disks converge.

| Finding | Change | Before | After |
|---|---|---|---|
| A fixed 15 ms throttled a load that a busy host carried at 30 ms, and was too long for floods | 10 to 60 ms, by the share of bytes whose senders have no backlog | `rate-steps`, worst second: 1,147 ms. `flood`: 52 ms | 104 ms (previous release: 101). 29 ms |
| One core per node, 2,000 connections of single records | The same, and 512 bytes of overhead per append | Quiet 139 ms | 80 ms; 52 ms with the smaller fixed part |
| Tokens saved just above the backlog's threshold outlasted the backlog | They are capped at the present rate | WAL full for 7 s, in memory | Not reached |

The next changes were measured together, so a row gives the scenario that it was aimed at.

| Finding | Change | Quiet before | After |
|---|---|---|---|
| A standing queue was taken for the base latency, which lengthened it: 596 ms and 12 MB in flight | The base is the lowest of five probes, which leaders make at the same wall time. A group is overdue only if others overtake it | `network`, Java: 1,180 ms | 90 ms |
| One producer over ten groups fitted into the long window, and so never had a backlog | A connection's outstanding bytes count | `flood-producer`, worst window: 172 ms | 41, 42 ms |
| Commits follow the faster two disks, so the third node's WAL filled and only its groups stopped | A leader whose own writes are slow follows its slowest peer's backlog | `disk`, telemetry: 5,571 ms | 93 ms |

A sweep before those changes, one machine per row. Each cell is the quiet p99 in ms and the goodput in MB/s.

| Fixed part, credit in KiB | `disk`, franz-go | `disk`, Java | `disk`, lab profile |
|---|---|---|---|
| 192, 64 | 193, 18.3 | 162, 18.0 | 126, 81.5 |
| 96, 64 | 146, 17.0 | 143, 18.0 | 103, 78.3 |
| 48, 64 | 260, 17.6 | 122, 17.4 | 94, 79.9 |
| 48, 16 | 120, 18.5 | 69, 17.6 | 78, 77.9 |
| 96, 64, and a batch must mostly fit | 152, 18.1 | 155, 17.5 | 102, 75.0 |

The last row gained nothing. At 64 KiB one leader left an in-memory disk idle for a sixth of the time, so the fixed part is 80 KiB.

## The rates

A block I/O cgroup serves any window at once and then stalls for the rest of its 100 ms. The pacer steers the longest time without a
commit. The longest latency would have let one group with slow followers throttle the node.

The backlog's rate is a function of the backlog alone. The old one multiplied its own recent rate, and so collapsed.

| Wrong guess | Result |
|---|---|
| The drain rate as the highest of three samples | Large batches made it twice the real one |
| As their plain mean | A slow start. On 32 idle cores, alternated three times, `one-hot-group-at-start` had 70 to 78 ms against the old design's 14 to 21, and the bulk load's worst second 40 to 104 against 23 to 42. With idle samples weighted out, one run of the first had 20 ms |
| Allowing stalls of 8 ms more, for saturated hosts (`e80e8e3`, removed) | `trucks` in the lab profile stayed at 61 to 62% of the disks. `cpu` rose from 24 to 31 MB/s, but its worst quiet window from 61 to 114 ms. With it, a burst of 60 s in `trucks` reached 83% |
| Ending the pacing after three samples without a stall | It oscillated, with a full stall in each cycle |

## What the removed mechanisms were worth

They shared their classes, and went in one commit, `41c1e22`. None was measured alone; each row compares whole designs.

| Mechanism | Its scenario | Previous release | Now |
|---|---|---|---|
| Heavy window and rate, learned quiet latency | `flood`: worst window, goodput | 31 ms, 46 MB/s | 29 ms, 52 MB/s |
| Light lane | `flood-producer` | 39 ms, 43 MB/s | 35 to 36 ms, 89 to 93 MB/s |
| Its bypass of the window | `trucks`: quiet p99 | 21 s | 0.68 s at the same goodput; 0.12 s in the end |
| Pause after a refusal | `flood-connections` at 110,000/s | 49 to 130 ms, on another machine | 45 ms |
| 10 ms on shared connections | `gateways` | Longest wait 104 s, 5.6 MB/s | Longest wait 7.6 s; 18.1 MB/s shared and 18.2 not shared |

## Stepdown

- A leader that sheds moves groups only toward a peer with under half its traffic. The short window keeps every node's delay low, so
  the first node to shed saw headroom everywhere: `rate-steps` and `batch-steps` each moved a group.
- Behind a slow link, the acknowledgement that a transfer needs queues behind other leaders' entries. The leader now steps down.
  The last group moved after 9.1, 12.3 and 6.3 s at 10, 50 and 100 Mbit/s, and afterwards 3.4, 2.8 and 3.1 s, on another machine.
- `saturated-cpu` changed no leader on one core or two. On one core the load generator itself was starved, once for 356 s.
- `starved-cpu` on 32 cores, alternated: 1.8 to 2.2 s before, 1.7 to 1.9 s after. The earlier 5.7 s did not recur with either.

## Results at `775c70b`

| Scenario in bench/scenarios/overload | Random: goodput, share of the disks | Quiet, ms | Telemetry: goodput | Quiet, ms |
|---|---|---|---|---|
| `trucks`, slow | 16.7 MB/s, 80% | 142 | 24.7 MB/s | 91 |
| `trucks`, slow, 100 Java producers | 16.9, 81% | 116 | 21.6 | 114 |
| `trucks`, lab, host saturated | 62.5, 60% | 610 | 88.0 | 305 |
| `gateways`, slow | 17.9 to 18.5, 85 to 88% | Shared | No backlog | 61 |
| `gateways`, lab | 74 to 83, 70 to 79% | Shared | No backlog | 71 |
| `disk`, slow | 17.8, 85% | 165 | 30.4 | 96 |
| `disk`, slow, Java | 17.2, 82% | 76 | 19.8 | 93 |
| `disk`, slow, emulated, an earlier build | 12.9, 62% | 250 | | |
| `disk`, lab | 82.7, 79% | 116 | 155 | 227 |
| `network` | 16.3 | 254 | 46.8 | 148 |
| `network`, Java | 18.1 | 124 | 18.6 | 124 |
| `cpu` | 23.8 | 50 | 26.8 | 55 |

- The longest wait in `trucks` was 39 s. A fluid fair queue at that goodput has 35 s, and one first-in first-out queue 18 s. p99 was 27 ms in
  the first full window after the backlog.
- `near-limit` held 15 to 41 ms per window, except in the first from idle: 41 to 67 ms, which includes the clients' connecting.
- `rack-in-bursts`: quorum after 0.8 and 1.2 s, in step after 26 and 5 s. Quiet windows without a failover had at most 96 ms.
- Two Java runs with telemetry moved 5 and 8 groups once, from a leader at its link's limit to peers with a third of its traffic.
- `sustained`, an earlier build, kept 17.4 MB/s and 404 MiB for 390 s. Then the deferred flush had filled the disks. At `85ea6c5`,
  440 s left 3.2 of 24 GB free, with 5.9 GB of WAL retained on one node; that run's verification was not awaited. With telemetry, 420 s
  gave 23.3 MB/s, 405 MiB, a quiet p99 of 109 ms and no leader change. The consumer fell up to 201 s behind.

## Still open

- franz-go forms batches of up to 1 MB from a backlog. Each takes 50 ms of a slow disk, and three leaders send one each.
- Stalls that admission does not cause still lower the rate of a backlogged node, as on a saturated host.
- A sudden lasting rise of the base latency, below 200 ms, limits a backlogged node for 10 s. The base is one value per node, so
  groups with distant replicas beside groups with near ones get too short a window.
- Uploads and consumers can fill a link ahead of replication. Nothing paces them.
