# Judging a leader by the time in which appends would miss the target

A node that stalled for 100 to 350 ms every 1.5 s kept its groups, and clients kept sending to a node that had none
([stepdown-diagnosis.md](stepdown-diagnosis.md)). Real-process figures here are single runs on a shared, saturated 32-core host: diagnosis, not benchmarks.

## What is measured

| Option | Verdict |
|---|---|
| The share of commits above the target | Not built. It saw a third of the stalled time in the diagnosis, includes slow followers that a successor would have too, and is undefined without groups |
| Kernel receive timestamps of requests | Not built. It fixes only the first of those three |
| The share of **time** in which an arriving append would miss | Chosen. Open-loop arrivals do not depend on the node's state, so the two shares are equal. The loop's lateness covers the wait in the kernel |

The inputs existed already: the lateness of each tick, and the pings on the live lane. A wait counts from its start until two thirds of the target
before its end. A link counts by its excess over its recent minimum, and the node takes the lower median of its links. The local disk is no input,
because two followers commit without it, except [while an overload lasts](#overload-is-judged-by-the-outcome-too).

A leader omits its two worst seconds, and a successor omits nothing. That asymmetry keeps a common fault from moving groups at its
onset, when one node has had three stalls and another two. Windows of 10 and 30 s find frequent and rare stalls.

The share travels in peer message 15: one varint, in millionths, once a second while it is above 0, and only to a process that supports version 5.
A peer of 0.4.0 is judged by its link, less this node's own stalls. It sees an unfit node's election backoff, so it gives it no groups.

## Results in virtual time

`test/sim/gray_failure_test.go`: three nodes, six groups. In each case the node leads nothing by the time given, and 99% of the appends then meet 50 ms.

| Fault | Asserted time |
|---|---|
| Stalls of 100 to 350 ms per 1.5 s, of 80 to 120 ms per second, or of 50 to 70 ms per 150 ms; 5% of frames retransmitted; a disk with 60 ms | 10 s |
| 1% of frames retransmitted | 20 s |
| Stalls of 400 to 550 ms per 6 s | 25 s |

**The control found a bug in an older rule.** With the same fault on all nodes, 8 of 70 runs moved groups, all for `slow link` under packet loss: three probes
in a row had passed by chance. That rule now also needs the miss shares to agree, and 0 of 140 runs moved a group.

A node that becomes unfit within a minute of receiving a group keeps it for that minute. A stall is no forced stepdown, so the flap limit applies.

## Results with processes

`gray_rack`, ended at 58 s, at 10,000 appends/s from 600 producers: the stalling node became unfit 4.3 s after its first stall, and led nothing 0.5 s later.
No group moved twice. **The p99 of 50 ms is not shown.** It was 301 to 872 ms before the first stall and 109 to 327 ms from 35 s, while the load generator itself
was 30 to 394 ms late.

At its full rate, ended at 60 s, in three alternating runs on an otherwise idle 32-vCPU AMD EPYC virtual machine. Every record was verified.

| Build | Worst 5 s p99 from 10 s after the first stall, ms | Peak CPU steal |
|---|---|---|
| 3c06bf10 | 1,506; 453; 308 | 8%; 3%; 1% |
| 378e08db | **746**; 33; 29 | 19%; 3%; 1% |

The failed run also had 66 and 167 ms in two windows with only 2% of steal.

## Overload is judged by the outcome too

Two runs of 8 KB records at 47% of the disks changed 20 and 33 leaders for `overload`. CPU steal was the first guess, and was wrong: it was 0 to 3% at those times.
The logs show one node after another with a delay of 50 to 260 ms, for 1.2 to 4.7 s each. The detector fired after 1.2 s and compared that delay with the peers'
delay at that moment. In the first run, the node gave up all its groups as its episode of 1.4 s ended. What caused the episodes was not examined.

The detector now decides no transfer for slowness. Its slow samples count as misses, and the node must be unfit, which takes three seconds with misses.

| Rule, with a disk delay of 120 ms on each node in turn | Episodes of 1.5 s | Of 2.5 s |
|---|---|---|
| The detector alone | Groups move | Not run |
| Slow samples are misses like any other | None moves | Groups move, some after the episode has ended |
| They count only until 400 ms after the last one | None moves | The groups of one node move |
| **Until 200 ms after it** | None moves | None moves |

The cost is that a disk that stays slow loses its groups within 5 s, where it took under 2. Episodes of over about 3 s still move groups, and the second run had two of those.

The reverse error had the same origin. In a run of `gray_rack` on a saturated host, the stalling node missed 14 to 22% of the time and kept its groups, because the detector's
lower threshold called every successor busy. That threshold now matters only to a node that was overloaded itself, whose load would move with its groups.
With pauses of 18 to 24 ms on both peers, a stalling node kept its groups before, and now leads nothing after 10 s. Neither change was measured with processes.

## Moving the clients

Three nodes, 240 groups, two producers at 10 records/s, so that each uses a partition once in 24 s. One node stalls as above, and leads nothing 5 to 6 s after its first stall.

| Last request to that node, from its first stall | Every redirect has a hint | One redirect per connection and 10 s has none |
|---|---|---|
| franz-go | 28 s | 5 s |
| Java | 7 s | 6 s |
| librdkafka | 6 s | 6 s |

The guess that librdkafka behaves like franz-go was wrong: it moves all partitions despite a hint. The hint is omitted only after the transfers have ended,
because franz-go postpones a second refresh for 5 s.

With two nodes of 0.4.0 beside the stalling one, franz-go's last request came at 6 s.

## Balance

One load figure let idle leaders offset busy ones, and a busy node did not balance at all. Traffic and count are now separate conditions.
Senders take turns, so that a returning node's heartbeats show one sender's groups before the next decides.

| Attempt, on three nodes with Zipf traffic and one that leads nothing | Result |
|---|---|
| Busy groups first | The traffic was even and the count 88% off: no quiet group could follow without undoing it |
| Quiet groups first | Both senders gave their busiest group in the same round, and the traffic was 35% off |
| Also a phase per sender | Within the test's 30% and 40%. Chosen |

In a model of the planners alone, with every leader in one of three racks and 20% of noise on each rate (`leadership/balance_test.go`):

| Nodes, groups | Busiest node after 60 s, as a multiple of the mean | Transfers by then | In the next 90 s |
|---|---|---|---|
| 6, 280 | 1.06 | 213 | 7 |
| 60, 2,000 | 1.19 | 1,449 | 6 |
| 600, 20,000 | 1.21 | 12,995 | 0 |

The model starts without an election backoff. After a rolling restart, the last rack first waits for its own, and one rack may lead everything until then.

With 40 ms between three sites and all producers in one, `leader.rack` put all 48 leaders there within 30 s. The median append took 47 ms, against 43 ms
with the other nodes drained.

## The full workloads

`gray_rack` ended at 60 s, on an otherwise idle 32-vCPU AMD EPYC virtual machine, with ea1ff983. Every record was verified.

| Run | p99 in ms, 5 s windows from 35 s | Steal in them | Before the first stall |
|---|---|---|---|
| 1 | 36, 39, 31, 30, 30 | 0 to 1% | 397, 74, 552, 35, 114 ms, at 5 to 20% of steal |
| 2 | 30, 29, 29, 28, 29 | 0 to 1% | 23 to 55 ms |
| 3 | 30, 31, 29, 29, 31 | 0 to 1% | 21 to 46 ms |

The stalling node led nothing about 5 s after its first stall each time. Run 1 shows that steal alone gives a p99 of hundreds of milliseconds, before any stall.

On 16 of those cores and with 3,000 producers, the host was saturated before any fault: the p99 was 137 to 919 ms, and the generator up to 500 ms late. The p99 stayed under 1.4 s
in all three runs, so nothing collapsed. But the stalling node moved its first groups only after about 8, 16 and 19 s, probably because the others missed more than a quarter as often.

With 1127acc4 on 22 cores of a shared host of that kind, one run each:

| Variant | p99 in ms, 5 s windows from 35 s | Steal in them |
|---|---|---|
| 3,000 producers | 35, 34, 39, 50, **161** | 1, 0, 1, 4, **12%** |
| Real-time processes take 20% of every core from about 46 to 50 s, in bursts of 20 ms | 43, 160, **1,240, 670, 102**, 33 | 0 to 1% |

The second has the shape of the failed run above: seconds of lost processor time leave a backlog, which also spoils the next two windows. No leader moved for it. Its 160 ms
preceded the bursts, at a generator lag of 36 ms. So the host is the probable cause of the 746 ms; that run's logs no longer exist.

On 12 cores, `slow_leader` passed twice (worst p99 16 and 31 ms) and `graceful_stop` once (25 ms), with 311d4218. With ea1ff983 on 8 cores beside two other runs, `graceful_stop` passed
three times (31 to 37 ms), and `slow_leader` failed three times, with 120 to 158 ms before its fault and a generator that was 39 to 54 ms late.

Later code failed `gray_rack` on a shared host with a load average of 50 to 130, and so did ea1ff983. One run each, not side by side:

| Build | Load, cores | p99 in ms before the first stall | From 40 s | The generator's own lag, p99 in ms | CPU per append |
|---|---|---|---|---|---|
| 68409b15 | Full, 18 | 46 to 236 | 23 to 223 | 3 to 104 | 185 µs |
| 8a59a946 | 40%, 11 | 81 to 722 | 46 to 210 | 13 to 205 | 293 µs |
| ea1ff983 | 40%, 11 | 38 to 145 | 32 to 138 | 9 to 62 | 298 µs |

Outside the stalls, the p99 was about three to four times the generator's lag in most windows of both builds. Each run changed 92 leaders, none twice. With the later builds, both faulty nodes led nothing 4 to 6 s after their first symptom.
**These runs neither show the 50 ms nor exclude a regression of the tail.** `slow_leader` with 68409b15 on 10 cores failed only before its fault, with 85 ms; from 20 s its worst p99 was 47 ms.

**Rolling restart**, six processes in three racks, 120 groups, 1,500 Zipf appends/s, `cluster rolling-restart`, one run. When the command ended, the first rack led everything.
The second had its half after 21 s. From 73 s on, the busiest node had at most 1.10 times the mean traffic. No append failed.

## What remains

[stepdown-flapping.md](stepdown-flapping.md) continues with overload, the older detectors and client links.
In a mixed cluster, a node of 0.4.0 that stalls keeps its groups, and a new node does not detect its own packet loss if most of its peers are old.
