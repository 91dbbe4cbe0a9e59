# Spreading the syncs of quiet replicas

**Problem.** A replica with any unsynced batch writes and syncs its store after 30 s. With appends spread over 5,000 groups, all became due within seconds,
and the p99 rose [from 17–25 to 377–532 ms](active-set.md).

## Where the time went

One node from 32 to 37 s of `bench/idle/run.py --groups 5000 --topic-groups 5000`, on a virtual disk that all three nodes and other programs shared.

| | Before 30 s | During the syncs |
|---|---|---|
| CPU, % of a core | 46 | 63 |
| Of that: the tick; store jobs; compression | 7; 0; 0 | 15; 14; 9 |
| New files per second, two per store | | 1,900 at first, and 500 at the end |

Opens were 5 of the store jobs' 14 points. No single function dominates. Each sync creates two files, and syncs a directory and a segment, for 12 kB of records.
Every replica that waits for one of the 16 sync slots is also active, which lengthens the tick. The mean need is only 167 syncs per second: the burst is the cost.

## Options

| Option | Outcome |
|---|---|
| A random age between 30 and 60 s | It delays retention on every small cluster, and leaves 440 syncs per second at 20,000 groups. Not built |
| A queue that the tick serves | The waiting replicas would need a second timer and list. Not built |
| A rate that follows the live latency | A replica's deadline would change while it is idle. The disk scheduler already paces each job. Not built |
| **Each due replica reserves a start time, 10 ms after the previous one** | Chosen. It is idle until then, and the first 32 start at once, so small clusters behave as before |

The wait is at most 10 ms times the node's replicas: 200 s at 20,000. Retention of those replicas' newest records is late by as much.
A topic with a maximum compaction lag does not wait. Nor does any replica once the idle and waiting ones hold a quarter of the memory for unsynced batches, because at half they could not become idle.
The WAL's target still syncs a replica that holds over 16 KiB. The first memory check read only the idle replicas' total, which is near 0 while all are active to make their reservations.

## Results

The same script without the kill, for 50 s, with appends to all groups and two exclusive cores per node. The builds alternated. Other programs used the disk, so
the first 30 s, in which both builds do the same, show the noise. Each figure is the p99 in ms of one run's worst 5 s window.

| Groups | Build | 0 to 30 s | 30 to 50 s | CPU, % of a core |
|---|---|---|---|---|
| 5,000 | Before | 24, 160, 43 | 137, 257, 171 | 70–83 |
| 5,000 | After | 23, 95, 20 | 47, **103**, 32 | 60–74 |
| 20,000 | Before | 177 | **Appends failed** | 83–85 |
| 20,000 | After | 69, 37 | **Appends failed** | 56–71 |

One more run of each build at 5,000 groups lost its output to a timeout of the harness. An earlier pair with the kill had 120 ms before and 62 after, and was ready 7.5 and 7.7 s after the restart.
Every run that finished read back its records.

## The selection of a backfill

A node that returned to 20,000 groups with appends had 11,000 small gaps, and spent 96% of its CPU time in `selectWaitingBackfill`. After each offer, that compared every gap with all 96 streams.
It now does so once per tier, with the same result: 748–829 µs per call became 58–60 (`BenchmarkSelectAmongManySmallGaps`, three runs each). A call still visits every gap. The restart was not measured again.

## What stands in the way

- **Appends to all of 20,000 groups still fail from about 35 s on.** The node reports a backlog of 100% and sheds load, with a loop delay of only 15 ms and 45% of a core in the tick.
  The likely cause, not confirmed, is that the bases of all idle replicas pass the WAL's target together, and are copied more slowly than the WAL reaches its limit. It was [another, and is fixed](many-busy-groups.md).
- **A failover with appends to all of 20,000 groups overloads the survivors.** After 60 s of load on the disk, it took 13 s before this change and 19 s with it, in one run each.
  The loop's delay reached 145 ms. After the restart, a survivor spent 61% of its CPU time in the tick, and 11% copying bases forward. Both runs were stopped before the node was ready.
- A first sync still creates two files per replica. Fewer would need segments that groups share, which is a new format.
