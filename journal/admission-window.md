# Sizing the admission window

This continues [fair-queueing.md](fair-queueing.md).

## Problem

The window was a fixed part plus the drain rate times 10 to 15 ms. Where a commit takes longer at any window, the two lower each other:
twelve servers stayed at a third of their throughput after a cold start. The pacer did the same with stalls that no throttle caused.
Widening by the loop's delay (`310716a`) raised the quiet p99 beside a processor overload to 167 ms.

The same delay needs a wide window if the host causes it, and a short one if it is the window's own queue.

Figures are **single runs** of 8 to 16 s, with three nodes, the shipped binary and kernel limits without added delay. Up to four runs shared a
32-core virtual machine whose host withheld up to a quarter of its time. Only large differences mean something.

| Fixed allowed latency | Short | Long |
|---|---|---|
| `dense`, two cores per node, starved host: 24 or 100 ms | 23,000/s | 52,000/s |
| Single records, one core per node, busy host: 3 or about 30 ms | 29,000/s, quiet p99 69 ms | 40,000/s, 182 ms |

## Designs

| Design | Result |
|---|---|
| Search (`25fc90e`): vary the window by 20% every 200 ms, on all leaders together, and follow the throughput | The gain was 16% in a collapse and 1 to 3% on a saturated disk. On noisy hosts it added only 8 to 14 ms on average, where 50 were needed |
| Also vary the paced rate | A throttle moves bytes between the phases, which looks like a gain. In the model the p99 rose from 25 to 62 ms |
| Always allow for jitter, the mean latency less the lowest (`0326201`) | 85% of a 200 ms window's throughput in `dense`. But half of a batching queue's own latency looks like jitter: see the next table |
| **Allow for loop delays and jitter only while nothing is known to be saturated** | Chosen |

| Quiet p99 in ms beside | Always | Chosen |
|---|---|---|
| Single records, one core per node | 101, 150 | 75, 79. With half the commit budget, as now: 54, 58, for 5% of the throughput |
| `disk`, slow profile | 291, at 82% of the disk | 124, at 89% |
| `disk`, lab profile | 163, at 86% | 136, at 83% |
| `network` | 741 | 264 |
| `flood`, worst window | 40 | 30 |
| `bulk-beside-quiet`, worst second | 44; the bulk load itself 140 | 45; 293 |

Each condition in `allowance.go` has a failure behind it.

| The allowance needs | Without that |
|---|---|
| Idle processor time | The first row above |
| Prompt WAL writes and no flush backlog, for jitter | A flood on emulated disks of 20 MB/s: up to 137 ms |
| Many commits per sample, for jitter | The `disk` and `network` rows, whose batches wait for each other |
| A backlog in many groups | The start of `flood-connections` delays the loop. Its worst window had 254 and 655 ms, with one leader change, against 35 ms |

`dense` with three cores per node then acknowledged 86,800 of 87,500 appends/s at 80% of its processors, and 11,000 timed out. A constant
200 ms had acknowledged all on a quieter host, with a p99 of 2.7 s. On a host with a load average of 105, at 52,500/s, the chosen design had
40,700/s, a constant 200 ms 32,000, and 3d63ece 47,000.

## Other changes

The model in `model_test.go` found most of these.

| Finding | Change | Model |
|---|---|---|
| A steady latency above 200 ms became the base. One large batch per leader is such a latency | Only probes raise the base, and they admit no large batch | p99 of 20 s after 30 s, to 200 ms |
| The flush takes the disk that a probe leaves idle, so the base crept from 2 to 14 ms | A rise counts only beyond the flush's budget | Whole nodes: 74 to 42 ms |
| Jitter held the paced rate at 19 of 45 MB/s | Pacing starts after three stalls of 50 ms, stays above the drain rate, and pauses at half its first rate | 90% of the capacity |
| A new load's window was 2.4 times its committed bytes | Half | First second on a throttled disk: 333 to 100 ms; 173 at 20 MB/s |
| One large batch left quiet appends no room to overtake | Their room begins beyond it | Not measured alone |

Half the commit budget everywhere was a wrong guess: it cut the flood of `flood-connections` from 53 to 35 MB/s.

## Quiet groups on a busy connection

In one burst of `gateways` they have a p99 of 4.9 s at 18.2 MB/s. 3d63ece has 0.3 s at 4.5 MB/s, and its large records time out. Each gateway keeps up to five
requests of 2 MB in flight to a node, and Kafka answers in order, so by Little's law a request takes up to 6 s. Only a refusal makes the client send less,
and its backoff then costs the goodput. Answering with a timeout but committing later might give both; it would at least double the uploads, and was not built.

## Slow links

All groups now move in one round, and once one has proven the fault, one slow commit suffices for the others. The last of 34 groups moved
0.6 and 1.1 s after the first, against 1.6 s. That is still 4.0 s after the fault with telemetry, and 3.2 s with random bytes.

## Still open

- Beside a saturated disk or link, quiet groups miss 100 ms. Batches of up to 1 MB pass whole, and nothing paces uploads or tailing consumers.
- A node whose processors are nearly saturated gives up some throughput. So does one whose WAL writes are erratic for outside reasons.
- A process that its host starves looks idle, and gets the wide window.
- `near-limit` had worst windows of 253 and 393 ms, and `trucks` in the lab profile 71% of the disks with the earlier design.
