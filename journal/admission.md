# Admission control

[fair-queueing.md](fair-queueing.md) has the design that replaced these.

## Problem

A leader must refuse what its replicas cannot write, without refusing anything else. Four cases pull apart: a flood of one
group must not delay the others; a stall must not throttle a group that is merely hot; a bulk loader must get the whole
hardware; and a common overload must keep the disks busy.

All figures are single runs of the scenarios in bench/scenarios/leadership, with three nodes and the load generator on one
8-vCPU virtual machine. Versions were not alternated, so only large differences mean something. Later figures are in
[figures-0.2.0.md](figures-0.2.0.md#overload-and-leadership).

## First design: a byte window per group

Every group of a node could have the same number of uncommitted bytes, and that number shrank while commit latency was high.
It fails because a stall and an overload look the same: both raise latency and the bytes in flight.

| Scenario | Result |
|---|---|
| Normal load on 12 noisy machines | 4,000 refusals in 40 s |
| `flood` (64 producers) | Other groups: p99 428 ms in the worst window, 349 refusals; 516 ms and 1,695 under kernel limits |
| `flood-producer` | Others: 627 ms, 78,662 refusals. One batch per group is already more than the disk takes, and the window cannot go below one |
| `overload` at 15,000/s | About 4,700 appends/s after the first 10 s, and p99 of 1.9 s 10 s after the load dropped |

## Second design: a byte rate per group, with a slow start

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

## Third design: no limit until a queue shows

The second design rested at 10 MiB/s per group and grew by 25% per 100 ms, so it throttled every load that began from idle. It still
began too high for a flood over 30 groups, whose bursts added up to 30 MB. And it regulated a backlog, which is an integral, with
fixed steps. Under overload the share swung between 0.03 and 0.8 MB/s with a period of 45 s, and the backlog between 0 and 100%.

| Part | Acts on | Signal | Starts from |
|---|---|---|---|
| Heavy window | Large batches and groups above 10 MiB/s, all together, while quiet appends exist | Commits | 256 KiB; then the recent rate times the acceptable latency |
| Heavy rate | The same | Latency of quiet appends, and the node's own flush backlog | The measured rate |
| Share | Every group | The backlog, proportionally | The measured rate, divided by max-min fairness |

The resting share, the special start for large batches, the doubling for a lone group, the floor for unthrottled groups, the lowest
latency and the separate control of the light share are gone.

The figures below are short runs of intermediate builds, on three 8-vCPU virtual machines whose speed changed by the minute: the same
build had a p99 of 12 or 80 ms at 80,000 appends/s. The append path also became faster meanwhile. Only rows marked "alternated" compare
builds in turn on one machine. "Kernel" is the shipped binary.

| Finding | Change | Gain |
|---|---|---|
| The slow start | No limit at rest | `one-hot-group`, kernel, first two seconds: p99 422 and 440 ms to 57 and 28 ms; 36 and 31 ms without admission control |
| A flood's first bursts | The heavy window, given to waiting groups in turn | `flood-producer`, kernel, first second: 557 to 64 ms; emulated 139 to 52 ms |
| The cycle under overload | A rate in proportion to the backlog's distance from its target | Samples of the backlog: 45 to 57%. 5 to 10 s after 75,000/s: p99 274 to 37 ms, after 130 and 60 s of overload |
| Leaders see one backlog, so any division of the rate holds it. One fell to 0.8 MB/s beside two at 3.5 | The target is lower for a leader with more than its shedding peers | 2.9 MB/s each |
| Compaction's guaranteed rate assumed 6 MB/s of input, and bypassed the pacing once the overload had ended | It follows the real input | p99 while the debt is paid: 65 ms after ten minutes of overload before, 49 ms after five and a half |
| The WAL's bytes count against the flush's rate, which followed them over a second. A new load so looked like a backlog of 70 to 90% | The rate covers the WAL's latest interval | Without it, `one-hot-group` starts with 283 ms; with it 45 ms |
| Each step of a flush waits for a turn of the loop. At 15 ms a turn, 4 encodes and 8 syncs limit it to about 70 MB/s and 170 syncs/s, and the backlog then throttles a node whose disk is idle | Up to four times the slots as the backlog grows | `rate-steps` at 80,000/s, kernel: 1.4 s with 13,619 refusals, to 12 and 65 ms with none. The append path changed between these builds too |
| Appends that a starved node's clients had merged counted as heavy, and were cut although they were a third of the traffic | The heavy rate is never below that of the other appends | Not measured alone |
| Refused connections resumed together | Their pause is random | Not measured alone. With the rows above, `flood-connections`, kernel, worst second: 52 to 32 ms, at 32 instead of 17 MB/s |
| Under a kernel throttle the stalls come from the flush, which follows the WAL a few hundred milliseconds later | Slow growth from a backlog of 5%, a cut from 15% | `flood-producer`, kernel, alternated, later windows: 44 to 57 ms, to 21 to 38 ms. Starting the limit from that signal too: first window 34 to 54 ms, to 30 to 45 ms |
| The commits of a throttle's slice end in the next interval, so one overshoot was cut twice. The rate also grew to twice what the node delivered | No cut in the interval after one; no growth below 85% use | Unit model: the rate falls to 70% of the capacity instead of 30%, and later stalls are 36 instead of 56 ms |

Three changes came from reading the code, and each has a test that fails without it: heavy appends leave the node's window after two
intervals, or a group that cannot commit would hold it; the share is lifted a second after the backlog has gone, because a long stall
leaves its mean rate near zero; and one slow peer's backlog limits nobody.

The released binary and the final one in turn, `one-hot-group` from 5 s of idleness, p99 of the first 5 s: 676, 807 and 786 ms with 4,118 to 25,206
refusals, against 64, 65 and 59 ms with none.

### What failed

- **One share for both signals.** Latency then cut whichever group was throttled, down to twice the next one. On a busy host that held the
  hottest group of `rate-steps` at 1 MB/s, and a bulk load at 90 of 150 MB/s.
- **A window from the lowest recent latency.** A standing queue raises that too, as in the second design. The usual latency is now learned
  only while nothing is throttled, or the heavy rate is at its floor.
- **A floor of 10 MiB/s.** Three leaders at the floor are all that a 100 MiB/s disk takes of random data: `flood-producer` stayed at 40 to 55 ms.
- **Letting the flush's own allowance follow the latest interval too.** It reached 220 MB/s on a 105 MB/s disk.
- **A first limit without a cut,** so that a stall is harmless. The first window of `flood-producer`, kernel, alternated: 39 to 74 ms in six runs,
  against 26 to 48 ms in five with a cut of up to half and a slower flush. A stall is now told from a flood by the mean rate, which it does not raise.
- **Growth of 1% instead of 2%.** It gained about 5 ms in floods. But with it, and the slower flush, one cut left `bulk-beside-quiet` 2 to 8 s behind for the whole run.

### Not admission

- `large-batches` is limited by the processors, of which it takes 85%. In one pair of emulated runs it reached 288 MB/s with admission control and 271 without.
- Batches at 180,000 records/s sometimes collapsed to seconds. That began with WAL writes of 25 to 60 ms while nothing was limited: three nodes
  wrote over 700 MB/s to a disk that takes 945 MB/s from `dd`.
- `overload-large-group` acknowledges what its disk can take. Each byte is written twice and read once by compaction. The 21 MB/s lose 18% to the WAL's
  syncs, which leaves 17.3 MB/s, or 5,400 appends/s of 1,070 bytes. Without compaction it runs at 7,500.
- The capacity of `overload` had been measured over three minutes, and compaction begins after about that long. Over ten, 6,000 appends/s
  meet refusals on emulated disks, where 7,000 had held.

## Backlogs that were none

"Model" from here on means three real nodes in virtual time, each with one disk queue, as in internal/node/overload_test.go.
Real runs were on a 32-vCPU machine.

**A new load.** The guess was the WAL's rate meter. A trace showed a real backlog instead: the flush wrote nothing for 400 ms, although
its rate had risen to 170 MB/s. The WAL is charged to the same limiter, and at the initial 24 MiB/s it ran up the maximum debt of 100 ms.
That debt is time, and was paid only from the part of the new rate that the WAL left. The same backlog cut the heavy rate in `bulk-beside-quiet`.

| Change | Peak backlog in the model at 100 MB/s, without this change alone |
|---|---|
| The flush gets a quarter of the WAL's bytes within the interval, while the WAL outruns the rate | 47%, compressible data |
| The debt is dropped after such an interval without a stall | 52%, random data |
| The backlog is measured against a rate that is updated every tick | 50%, random data |

With none of them the peaks were 58 to 96% and 62 to 100%, by the phase of the meter. With all they are 6 to 9% and 34 to 40%. At 300 MB/s of random data
p99 fell from 220 to 380 ms, to 69 to 89 ms. In `bulk-beside-quiet`, kernel, the bulk load's first second had 121 ms before, and 11 and 13 ms after.
`one-hot-group-at-start` was not limited on this machine before either, at a backlog of 67%. The first 8 s of `flood` and `flood-producer` had 31 and 47 ms before, and 30 and 46 ms after.

**After a catch-up.** The WAL's target fell at once from 77 to 13 MiB, and the difference counted as backlog until the last of 1,000 replicas had
synced, 4.5 s later. The backlog now counts from a size that falls only as the WAL does. With a WAL of 44 MiB it read 41 to 47% before, and 1 to 9% after.
A full WAL reads over 80%, by arithmetic, which is the "overloaded" that had been seen.

## Recovery after an overload

Recovery in `overload-large-group` is mostly arithmetic. Its clients hold 16,000 appends, which drain at the capacity less 2,500 a second. Compaction
alternated between a pass of 410 MiB, at 4,000 appends/s, and none, at 7,500. So recovery took 3 or 11 s by the phase in which the load ended. That probably explains the 5 s
of version 0.1.0 too, which was not run again.

| Design | Seconds until p99 is under 100 ms, model | Lab, emulated, 62 to 80 s of overload, loaded host |
|---|---|---|
| Passes of a fifth of the retained size | 8, 11, 13 | |
| Passes of 32 MiB (`c27ccda`) | 6, 6, 7 | 10. The 400 keys' survivors lie in about 16 MB that each pass reads twice, which left 4,300 appends/s. The model had 16 keys |
| Passes of 128 MiB, with the bytes read so far credited to the pressure | | Over 15. Each pass ended with 7 s without reads, the log reached its bound, and the burst afterwards collapsed the share |
| Also skipping all replaced regions in one step. Each had waited for the scheduler as if it read 256 KiB | | 5, 8, at 5,000 appends/s |

Spacing WAL writes in an overload would, by calculation, add 12% of capacity and save a second. It was not built: latency would jump near the capacity.

In `overload`, compaction never got its guaranteed rate. Its two jobs each wait behind 70 ms of flush and WAL writes, which allows 5.5 MB/s against 6 MB/s of appends.
The debt grew for the whole ten minutes. A job now takes several steps while both the debt and the backlog are high.

| Model, 10 minutes | Debt at the end | Last minute, MB/s | Seconds until p99 is under 50 ms |
|---|---|---|---|
| One step | 100% | 5.49 | Over 20: the hottest groups are at their bound |
| Two steps, chosen | 70 to 80% | 5.35 | 4 |
| Three steps | 70 to 78% | 5.31 | 5 |
| Three steps, and a guarantee near the WAL's rate until the debt is 90% | 92% | 5.44 | 4, with too little margin |

The full scenarios afterwards, once each on a saturated host, against the earlier runs on another machine: `overload` at 19,500/s had 58 ms after 5 s instead
of 77, but acknowledged 6,383 appends/s instead of 7,124, and 5,164 in its lowest minute instead of 5,813. Part of that is the debt that it no longer runs up.
`overload-large-group` was back within 10 s instead of 15, at 4,879 appends/s instead of 5,155. Under kernel limits the rate did not change.
At a load average of 260, `slow-disk` moved no group, because the starved peers had no headroom either. At 160 it moved all within 1.7 s.

## A follower's uncompacted log

Slowing the leader for it would let one slow disk limit a group. The follower therefore drops records, as it does when its WAL is full, and pauses its
backfill. Both are needed: without the pause, the dropped records came back as a gap, 8.2 MB of 8.3 in the test. The bound is three times the retained
size because a normal catch-up reaches 2.5 times.

## Still open

- Compaction gets little of the disk until its debt is large. An overload therefore runs at 8,400 appends/s for minutes, and then at 5,500.
- Quiet latency cannot tell heavy appends from a noisy host. Where quiet appends are near the target anyway, a bulk load beside them is throttled.
- A flood of small batches over many groups, each below 10 MiB/s, is not heavy. Only the backlog limits it.
- The retries of 400 refused connections can probably fill a link: five batches of 64 KB each per pause are over 125 MB/s. With a faster load generator, `flood-connections`
  had windows of 103 to 250 ms, also against the earlier server. The disk was idle meanwhile, and the heavy rate at its floor.

## Pacing the retries of a flood

The guess for the slow windows of `flood-connections` was a feedback: retries fill the link, quiet latency cuts the heavy rate, and
more is refused. Commit 742960b queued the pauses of refused connections, so that retries returned at half the heavy rate, or
16 MiB/s, within 4 s. Both builds ran in turn on an idle 32-vCPU machine under kernel limits, with a flood of 20 s.

| Offered per second | Other groups' worst 5 s p99, fixed pause | With paced retries |
|---|---|---|
| 70,000 | 27, 37, 96 ms | 24, 33, 48 ms |
| 110,000 | 49, 130, 59 ms | 106, 70, 43 ms |

Refusals fell by about a quarter, but the latencies overlap, so the next commit removed it. The guess was at best incomplete:
the three worst windows had half the usual refusals or fewer. Each followed a window in which the flood was acknowledged at 70,000
to 100,000/s, and had a maximum of 290 to 450 ms. That would fit one burst of the clients' 64 MiB into a link that then drops
packets of every connection. Drops were not counted.
