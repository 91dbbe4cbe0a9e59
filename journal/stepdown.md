# Stepdown

## Problem

A leader that cannot keep up should hand over, but only to a node that will do better, and at most once a minute. The
difficulty is telling "I am slow" from "we are all slow", from measurements that are noisy and a heartbeat old.

Figures are single runs of bench/scenarios/leadership on one 8-vCPU virtual machine, with three nodes and emulated limits.

## The three designs

Nothing reran `disable_successor_choice` and `disable_overload_transfer`; d045795 is the last commit that has them.

| | Threshold alone | Admission alone | Both, with a chosen successor |
|---|---|---|---|
| `--experiment` | `disable_admission=true`, `disable_successor_choice=true` | `disable_overload_transfer=true` | |
| `slow-disk`: groups moved after | 1.3 s | Never | 1.3 to 1.6 s |
| p99 of the run; failed appends | 18 ms; 0 | Infinite; 12,066 | 18 ms; 0 |
| `hot-groups`: leader changes | 24: all 10 hot groups, then 14 by balancing | 3, by balancing | 6 |
| Appends above 50 ms, of 450,000 | 55,151 | 293,341 | 39,522 |
| `flood`: leader changes; most of one group in 60 s | 1,795; 182 | Not run | 0 |
| Other groups' worst p99; refusals | 410 ms; 783 | Not run | 26 ms; 0 |
| `overload` for 45 s: leader changes; most in 60 s | 831; 41 | 0 | 0 |
| Acknowledged per second | 9,681 | 8,886 | 8,678 |
| Longest time without an acknowledgement in a group | 12.3 s | 2.7 s | 2.1 s |

The threshold is the same health signal in all three; without a choice of successor it also ignores the one-minute rule. It is as
good as the full design when one node is slow, and cycles whenever the load is the cause. Its 12% more throughput in a short
overload is above the disks' steady capacity in every column, so it comes at least partly from a fuller backlog. Admission alone
never cycles, and leaves a slow node's groups failing beside two idle replicas. The full design was chosen.

## What went wrong on the way

| Failure | Cause | Change |
|---|---|---|
| 666 groups went to one node within a second | The budget per round was a share of the load, with no bound on the count | At most 48 groups per successor and round |
| Leaders moved between equally starved nodes: 34 in `stalls` | A peer needed only half the leader's delay, at that instant | It must not have been busy for 5 s, at a lower threshold than overload, and have a fifth of the delay |
| Leaders moved just as a common overload ended: 10 in `overload` | One node recovers first | No successor that was overloaded in the last 15 s |
| A busy node took 31 groups and was overloaded in turn | An exception let a busy peer take over if it was ten times faster, for clusters whose syncs are all slow | Removed. "Busy" now starts at three times the node's own fastest write |
| Every node was quarantined after a common overload | Overload counted as a failure | Only handing over because of it does |
| A slow disk forced 13 changes 30 s after the previous one | A WAL at its limit for 5 s counted as a failed disk | It must also see no segment write for that time |
| A starved leader needed 10 s to hand over | One pass of its loop took longer than the transfer's timeout, and planning ran every tenth tick | The timeout needs five ticks too, and planning goes by the clock: 2.0 to 2.4 s |
| A saturated link went unnoticed, at a p50 of 889 ms | Health measured only the disk and the loop, and the queue stayed under the admission window | Uncommitted bytes per rate are part of health. They move groups only toward a peer with half the traffic |
| 200 ms of delay on every link then moved 13 groups | A peer's measure dipped for a moment | The peer must have had fewer than 4 slow samples of 16 |
| All 10 hot groups left their node, which overloaded both successors | The next round was planned while transfers were under way, from stale rates | Wait until they have ended and peers have reported: 6 move |
| Balancing moved groups at ratios far above its threshold | An imbalance seen for a moment at the start of the load stayed armed | The threshold must hold for the whole delay, now 10 s |

Two changes were made on reasoning, without a run that shows the failure:

- Delays are averaged by their own length. A kernel throttle stalls one write in fifty, and a plain mean stays low.
- Each node also quarantines a peer whose link it saw fail. A node that leads nothing does not notice its own partition, and
  would be given groups just before its next one.

Balancing by the hottest group first gave a returning node 14 groups with 43% of the traffic in the unit model. A peer whose groups
are already busier than the leader's now gets quiet ones.

## A shutdown hands over gradually

With `terminate-rack`, all 68 transfers began in one tick. The transfers themselves took 25 ms. But 1,360 clients then connected to the
successors at once, on a host that was already 88% busy, and that delayed the appends of every group. Busy groups now move one per tick,
or more if they would not all fit into half of the shutdown's timeout. Idle groups still move at once.

The gain is not established at full load, because six nodes and the load generator saturate the machine. The released binary and the final one, in turn:

| p99 | The 5 s with the signal, before | After | The 5 s before it, before | After |
|---|---|---|---|---|
| Full load, three pairs | 174, 103, 143 ms | 180, 68, 88 ms | 171, 183, 123 ms | 181, 209, 180 ms |
| Half the load | 38 ms | 23, 26 ms | 65 ms | 86, 112 ms |

The earlier window includes the start of the load. The two binaries differ in much more than this change.

Forwarding held appends to the successor was not built. It would spare a client one refusal, but not the new connection, and the old leader
would need the producer's order across two paths.

## A slow leader within its minute

It refused nearly everything, although its followers commit without its disk. Its own groups needed 2 to 3.5 MB/s of the 5 MiB/s, but the
other leaders' 12 MB/s filled its WAL, and that backlog cut its share to the minimum. While every group that it follows has a majority of
much faster nodes, it now takes their records only into a nearly empty queue. They rejoin from the tail or a checkpoint later.

| `slow-after-change`, 25 s of slow disk | Refusals | Failed appends | Worst p99 of 5 s |
|---|---|---|---|
| Before, kernel and emulated | 143,875 and 127,069 | 10,786 and 8,487 | Infinite |
| Own groups first, kernel and emulated | 0 and 22,489 | 0 | 82 ms and 6.1 s |
| Also discounting the backlog that it took as a follower, three runs | 0 | 0 | 24 to 109 ms |

Letting the leader skip its own WAL would serve groups that need more than its disk, too. It would have gaps and no reads, and was not built.

`alternating-disk` had windows of 287 ms, probably from the 12 MB that each leader resent to a recovering follower. Those entries are paced now, and the worst second
of one minute fell from 68 ms, in the second after a recovery, to 31 ms.

The nearly empty queue was checked before each message, and one message can hold 256 KB. In the unit test such writes took over a second, and the leader
lost its groups to a "stalled" disk. It now takes only a prefix of the message.

## A starved leader on many cores

`starved-cpu` had only been timed on 8 vCPUs. On 32, its last group moved after 4.1 s, which looked like a regression. In turn, with the limit held for 7 s:

| Build, cores | Last group moved after | Worst p99 |
|---|---|---|
| 23c7a1b, 32 | 3.5, 7.0 s | 3.6, 6.8 s |
| d42749b, 32 | 5.7, 3.3 s | 5.4, 3.3 s |
| d42749b, pinned to 8 | 2.0, 2.1 s | 214, 231 ms |

So the core count decides. The node reported its overload after 2 s with a delay of 0.6 s, and needed another 2 s for the transfer. It was not fixed.

## A leader that cannot commit

With packets above 1,400 bytes dropped on its uplink, a leader acknowledged nothing for 90 s: heartbeats passed, and
each reconnection renewed the followers' timeout. At 10 Mbit/s its commits took about 450 ms, but slow commits moved
groups only toward a peer with half the traffic, and a throttled leader has the least.

| Option | Verdict |
|---|---|
| Step down after a time without a commit | Not built. It cycles whenever the followers or the load are the cause. |
| Compare commit latencies in heartbeats | Not built. A peer that leads nothing has none, and an idle link always beats a flooded one. |
| Pad the heartbeats | Not built. It costs bandwidth all the time, and finds no slow link. |
| On slow commits, have the other voters time 64 KiB to each other, and then time the leader's own links | Chosen. One comparison serves stalled and slow commits: would the successor's link deliver the leader's whole queue in a fifth of the delay? |

On three real nodes in network namespaces, at a load average near 100 (single runs): the groups of the leader that
dropped large packets moved after 3 s. At 10 Mbit/s the first group moved after 9 and 11 s, probably because a successor
must not have been busy for 5 s. An earlier build needed 7 s for the dropped packets; the cause was not found.

| Failure on the way, with every uplink degraded alike in the simulator | Change |
|---|---|
| After a reconnection a large entry went first and blocked the lane again, so the followers elected another leader | With entries in flight on a lost connection, the empty append goes first. The first guess, the leader's own probes, was not the whole cause; they now wait for a faster majority anyway |
| At 25 kB/s the peers' probes delayed their acknowledgements beyond the group timeout | The simulated uplink was one queue for all connections. Small frames now pass, as under fair queueing. A real link that slow with one deep queue would still change leaders |

A node that leads nothing looks healthy, and balancing would return its groups after the quarantine. It therefore stays
quarantined until its own probes pass the test that its successor's passed.

## Backlogs are no longer compared

A successor also counted as faster with a fifth of the backlog. Near the disks' limit, backlogs rise at different times,
and nodes handed their groups to peers that were as busy. Only the delay is compared now. In the in-memory cluster at
8 MB/s of random bytes, a node with a disk of 8 or 14 MB/s lost its groups after 2 and 5 s with or without that clause.
That cluster did not reproduce the needless moves, which were seen on 12 machines, so the gain is not measured.

## One proof of a degraded link for all groups

In 6 of 20,000 seeds, a node that dropped large packets led a dozen idle groups or more, and a client wrote to them in
turn. Each waited its own 2.4 s, so the last one exceeded the 30 s of the availability check. Once a node has given up one
group for its links and no probe has been answered for 2 s, the stall timeout of the others is 250 ms. The evidence of a
faster majority is still required. Without the condition on probes, a merely slow uplink forced moves within their minute.

That timeout had little effect at first: 9 of 100,000 seeds still failed, because the faster voters were only reported once
commits had been slow for over a second. A stall now suffices, and in seed 2567 of c200f22 a group moves every 0.75 s instead
of every 1.75 to 2 s.

That was still linear in the groups. Of 100 seeds biased to up to 36 groups and link faults, 3 needed 15 to 27 s for the check. The
short timeout is gone: under the same condition every group now counts as stalled, idle ones too, and needs the same evidence of a
faster majority. None of 300 such seeds then needed 14 s.

## Overload of most nodes

In a cold start of 12 servers at 300,000 appends/s, seven were overloaded within 2.2 s. Each leader's budget per successor is its own, so the two
fastest nodes received 214 and 185 groups within a second, on top of 166. One then had 15,000 connections and reached its memory limit, and its peers
took it for down. A node now moves nothing for overload while more than half of its possible successors lack headroom.

In the next run, with a step from 37,500 to 300,000/s, no group moved in the first 12 s. The cluster still did not carry the load: the two slowest
machines kept their groups, filled their flush backlog and nearly stopped. So the rule removes one cause of the collapse, and has a cost.
