# Admission control

## Problem

A leader must refuse what its replicas cannot write, without refusing anything else. Four cases pull apart: a flood of one
group must not delay the others; a stall must not throttle a group that is merely hot; a bulk loader must get the whole
hardware; and a common overload must keep the disks busy.

All figures are single runs of the scenarios in bench/scenarios/leadership, with three nodes and the load generator on one
8-vCPU virtual machine. Versions were not alternated, so only large differences mean something. Current figures are in
docs/leadership.md.

## First design: a byte window per group

Every group of a node could have the same number of uncommitted bytes, and that number shrank while commit latency was high.
It fails because a stall and an overload look the same: both raise latency and the bytes in flight.

| Scenario | Result |
|---|---|
| Normal load on 12 noisy machines | 4,000 refusals in 40 s |
| `flood` (64 producers) | Other groups: p99 428 ms in the worst window, 349 refusals; 516 ms and 1,695 under kernel limits |
| `flood-producer` | Others: 627 ms, 78,662 refusals. One batch per group is already more than the disk takes, and the window cannot go below one |
| `overload` at 15,000/s | About 4,700 appends/s after the first 10 s, and p99 of 1.9 s 10 s after the load dropped |

## Second design: a byte rate per group

A rate does not change in a stall, and can be lower than one batch per round trip, which a kernel throttle needs. Latency cuts
it only while some group is held back by it, and only the latency of *quiet* appends counts: they are what the cut protects, and a
lone bulk loader has none.

Its first version was worse than the window (`flood`: 1,622 ms; one group took 49 MB/s, and 94 MB/s with admission off). The
changes below were made in groups, so a row's gain is the scenario's that it was aimed at.

| Finding | Change | Gain |
|---|---|---|
| After each segment sync, the new base copied the group's whole unsynced backlog into the WAL: writes of about 100 MB, stalls of 400 ms | Write a base without batches *before* the sync, and release the WAL up to it afterwards. Replay skips it while an older base exists | `large-batches` with admission off: 94 to 264 MB/s |
| The WAL's size fell only with the last group's sync, so it stayed at 100% for seconds and then dropped to 0. The share collapsed to its minimum meanwhile | Use the bytes that wait for a segment write | With the row above, and a bound on a flooded group's bytes in flight: `flood` 1,622 to 29 ms (the scenario also went from 64 to 8 producers), `overload` 5,500 to 6,700/s over the whole run |
| Producers that shared a group with a flood waited in its queue | A separate rate for light connections. At 256 KiB/s per connection it missed the busiest keys and gained nothing; at 1 MiB/s it works | `flood-producer`, once settled: 5 s to 30 ms |
| A flood spread over 10 groups per node began at 10 times the resting share | Large batches start from a total, not per group | Its first seconds: 600 ms for 4 s, to 125 ms for 1 s |
| 400 refused connections retried at about 120 MB/s, which filled the link. The latency cut the share further | Stop reading a refused connection for 1 s | `flood-connections`, kernel limits: others 4,325 to 42 ms; the flood's own throughput rose about sixfold |
| A group that was alone ramped for 3 s and was cut early | Double the share per interval when nobody else can be delayed | `large-batches`: 187 to 259 MB/s |
| A follower with a failed disk rejected appends, and got its whole window again every 300 ms | It reports that it is full, and gets one entry at a time | `disk-failure` with `error`: p99 of the run 93 to 17 ms |

Releasing the WAL before the sync had ended, as a mutation, failed 5 of 300 simulator seeds; the real code fails none.

## Waiting instead of refusing

The plan was to refuse after 10 ms. That limit protects only later responses on the same connection. Elsewhere a refusal is the
worse choice: the batch crosses the link again, its four successors are refused too, and stock clients back off for 100 ms or more.
An append therefore waits for up to 1 s unless its connection has recently carried a quiet group. `pacelog produce` (franz-go)
wrote 400 MB to 1 and to 24 groups with no refusal.

## Wrong guesses

- Adding the base latency to the node's window, for long links. A standing queue raises the base, which raises the window: 9 MB
  stayed uncommitted on a 6 MB/s disk in the unit model.
- Counting every light connection as quiet. In a common overload, throttled connections become light, their latency cut the share,
  and throughput was 85% of the capacity in the model.
- Pausing a refused connection for the whole second. A hot group whose clients had more queued than the node holds was refused after
  every pause, and the node idled in between: `one-hot-group` stayed at 47,000 appends/s. The pause is now three quarters of the
  group's queue, and three runs reached 100,000. It costs `flood-connections`: 41 and 55 ms before, 64 ms after; under kernel
  limits 42 and 48 ms before, 44 ms after.
- Shared connections with 64 flooding producers. Their 10 MB in flight take 80 ms on a 1 Gbit/s link, ahead of the other groups'
  requests in the same sockets, whatever the server does. Measured with the first version of the rate: 56 ms, and 142 ms under
  kernel limits.

## Still open

- The first 100 ms of a flood over many groups pass at the resting share.
- Compaction debt left by a long overload is paid at the cost of some latency.
