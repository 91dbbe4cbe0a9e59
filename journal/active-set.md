# Idle replicas: an active set, and digests in place of heartbeats

**Problem.** Any write made a node tick every replica each 25 ms, and about twelve more scans visited each to add up totals. Every group also exchanged heartbeats once a second.
At 5,000 groups the tick was 56% of a profile, and the limit of 5,000 replicas per node followed from that. The goal was 20,000 mostly idle replicas at a p99 of 50 ms,
ready in 5 s, with 5% of a core when idle. The design is in [the architecture](../docs/architecture.md#idle-replicas).

## The limit, and where the time went

A visit of a replica is some 50 dependent cache misses in 10 passes, and next to no computation. It took 3 to 4 µs with 1,000 active replicas, and 10 µs with 5,000 or more, which no
longer fit the cache between two passes. 20,000 replicas thus took 184 to 214 ms per visit. No tuning of the passes reaches 25 ms, so the replicas must not be visited.

An idle node needs its peers' heartbeats, about 1% of a core here, and nothing per replica. A failover needs an election for each of 6,667 groups: at about 25 µs of messages and
records on each survivor, an estimate from the profiles, that is 0.17 s of the loop, beside the 70 ms between two candidates.


## Results

`bench/idle/run.py`, with three nodes of two cores each on an idle 32-core AMD EPYC, and 2,000 appends/s of 1 KB: 34 s steady, 8 s after a SIGKILL, and 8 s after the restart.
3c06bf10, with its limit of replicas raised, alternated with d9402c4f, three runs each. The three workloads and the connections below ran side by side, on cores of their own.
Ranges cover the runs and nodes. A p99 is that of the worst 5 s window. Every run that finished within its 82 s read back all its records.

| | 3c06bf10 | Now | Goal |
|---|---|---|---|
| **20,000 groups, appends to 1,000 of them, tmpfs** | No run finished | | |
| Idle CPU, % of a core | 102–106 | 2.0–2.8 | 5 |
| CPU under load | 105–107, saturated | 44–52 | |
| Steady p99, ms | | 22–25 | 50 |
| Until every group has a leader after the kill, s | 12.8 | 1.8–2.2 | |
| p99 after the kill; after the restart, ms | | **116–155; 66–97** | 50 |
| Restart until ready, s | | **4.7–6.6** | 5 |
| **5,000 groups, appends to all, one disk** | Two runs finished | | |
| Idle CPU; under load | 9–12; 93–97 | 1.0–1.7; 64–78 | |
| Steady p99, until the flushes begin at 30 s; from then until the kill, ms | 158–170; 305–791 | 17–25; **377–532** | 50 |
| p99 after the kill; after the restart, ms | 150–383; 72–78 | **145–212; 67–80** | 50 |
| Until every group has a leader; until ready, s | 0.40–0.74; 20–22 | 0.49–0.57; **7.8–8.4** | ; 5 |
| **20,000 groups, appends to all, tmpfs** | No run reached the restart | **No run finished** | |
| Idle CPU; under load; s until every group has a leader | | 2.2–3.0; 51–57; 1.8–2.4 | |

The window from 30 to 35 s ends at about the kill, so it may include its first moments.

## Options

| Question | Options | Choice |
|---|---|---|
| Heartbeats | Keep them and make them cheap: 53,000 messages to send or handle per second and node, each with cache misses, are the whole 5% by arithmetic. Trust the node's heartbeat alone: it misses a lost resignation, a dropped append, a stopped replica and a blocked live lane. **Compare digests** | A digest finds every difference within a second, whatever its cause, so no transition needs an acknowledgement. With one sum, a difference in one group would cost the heartbeats of all, so there are 64 |
| When a group becomes quiescent | After 250 ms, as first built; **with the heartbeat that carries the last commit index** | The second costs no message, and ends the active time sooner |
| Reads | Let a digest's reply refresh the followers' epochs; **leave reads as they are** | Their safety would have rested on a 64-bit hash. The first read after an election on a peer costs one heartbeat, which activates nothing |
| Timers | A heap or wheel for each of deadline, sweep and WAL position; **one flat array** | A pass reads no replica. It was 0.5% of a core at 20,000 |
| Totals | Make twelve scans incremental; **keep them, over the active set, and add a sum for the idle replicas** | The scans' code stays, and the sum changes only at a transition |
| Missed activations | Only timers; **a sweep as well** | It also serves producer expiry, and bounds the harm of a missed one to 10 or 30 s |
| The coordinator's transaction timeouts | | Unchanged: they have their own list. A group's first open transaction keeps its decision due |

## Each change

Single runs of `bench/idle/run.py` or its precursor, with two cores per node on a shared machine. They are a diagnosis. Where a row has several changes, they were not measured apart.

| Change | Gain |
|---|---|
| The active set and digests, at 5,000 groups | Idle 12 to 15% of a core, to 0 to 3%. At 2,000 appends/s, 75 to 82% to 45 to 48%, and a p99 of 37 to 41 ms to 3 ms. This includes all rows below |
| Visits become rarer above 2,500 active replicas | Without it, 20,000 new groups never became idle: a visit took longer than a tick, so the opening of their stores got one turn of the loop per visit. With it they are idle 3 s after the creation |
| `Reconcile` skips an unchanged cluster | 3.3 to 0.3% of a core on the idle metadata leader |
| The scrubber keeps a list of the due stores | 1.1% of a core when idle, to none in the profile |
| Reports take several turns | A scrape of `/metrics` stopped the loop for over 100 ms, and now for 3 ms at a time. Polling it had been the largest part of the failover that it measured |
| Timers of consensus tick the replica without activating it; no retention decision without a new input; attachments in one allocation | Together, the tick in a failover 58 to 50% of a core, and in a restart 54 to 42% |
| A restarted replica waits for an announced leader; activation within a window | Together, the worst second's p99 in a restart 477 to 241 ms. The pre-votes of 20,000 replicas had activated 10,000 on each peer |
| A narrower window, the voters' states in several turns, and appends to a topic of 1,000 groups among the 20,000 | That p99 to 110 ms, and the one after a kill from 1,147 to 141 ms, which is mostly the workload; see below |
| Up to 2,048 elections start at once | The window alone had slowed the failover of 5,000 idle groups from 0.10 to 0.42 s |

## Wrong guesses and failures

- The first invariant cached the loop's time between two batches, and so dated later appends too early. The retention check caught it.
- A leader's byte rate counted twice for half a second after its activation, once in the idle sum. That moved a leader for balance, which an unrelated test noticed.
- Lazy WAL records at first skipped the list of sync waiters. That changed what the WAL's recycled files still held, and three recovery tests failed. The sync now just does not activate the replica.
- The invariant found one missed activation within minutes of its arrival on main: the balancing of several disks sealed a store's files without a job.
- It missed another until seed 1169: a wiped peer's joining the cluster changed no link, and left the replacement of its replicas to the sweep.
- Electing groups with recent appends first did nothing for a single large topic. Metadata waits up to a second for every election in the topics that it names.

## What stands in the way

- **The p99 while a node dies or returns.** Each affected group is active for some 200 ms, in which 8 visits cost about three times its election. A window of 1,000 keeps a visit at 20 to 35 ms, and
  a narrower one would delay the failover of idle groups further. A replica that only elects would need a list of its own, which only consensus visits.
- **The failover of more than 2,048 idle groups is paced,** so it is slower per group than that of few. Below that it is as before.
- **An idle replica's base is still copied forward in the WAL,** once per WAL target. The target grows by four times all bases, so they are at most a fifth of the writes, and nothing on an idle node beyond its probes.
  Ending that needs bases outside the WAL, which is a new format for replay, salvage and the detection of rollbacks.
- **A group with one record still syncs its store after 30 s.** Those syncs are now [spread](aged-syncs.md), but a returning node needs a checkpoint and a backfill for each group with appends.
- **A blocked live lane, or a pause of 2.5 s, activates all quiescent groups of that link at once.** They then cost what they did before.
- **Each change of a leader is still announced to every node,** and the comparison of histories lists all shared groups every 30 s, in one turn of 20 to 30 ms.
- A replica with references into the WAL, or on a full disk, stays active.

## 600 servers

`pacelog-sim scale --servers 600 --groups 20000` passes with the active set, in about 15 minutes on a loaded machine. That is too long for CI, so `TestSixHundredServers` needs `-tags scale`.
All groups were led 0.67 virtual seconds after a rack lost power, as [before](cluster-size.md). An idle server sent 180 kB in 10 s against 190: with 100 replicas, most of that is the nodes' own heartbeats.
