# One scheduler of device time

## Problem

The [rate search](io-scheduler.md) inferred a byte rate from the duration of WAL writes, so it yielded to every delay, whatever its origin. Four more
controllers corrected that: a stall detector, an ambient probe, a WAL spacing and a duty cycle. [The diagnosis](catch-up-diagnosis.md) found receivers idle for a
fifth of the time, sources that spent a fifth on syncs, and a ramp of two seconds on fast disks. Commit bfe50b52 is the last with that design.

## Design

| Part | Rule |
|---|---|
| Model (`model.go`, `fit.go`) | Each completed operation is a sample: the work that completed while it was outstanding, and the time. Every 16 to 64 samples, a least-squares fit of relative errors gives the costs |
| Window (`window.go`) | Jobs fill the predicted time until the next WAL write, plus 4 ms. Recent throughput bounds their bytes, in case the model is out of date |
| WAL period (`wal.go`) | From 2.5 to 10 times a sync, by the urgency of the jobs, within the latency share and a third of the target. It applies only while jobs run, so it adds nothing on an idle disk |
| Latency share (`latency_share.go`) | From 15 to 80% of the target, by the late commits. It trades syncs for latency |
| Allowance (`allowance.go`) | While over 1% of the commits are still late, all classes but the flush fall toward 15% of the device's time |
| Weights (`class.go`) | Fair queueing of device time. A deferrable class reaches the flush's weight at half of its bound |
| Throttle (`throttle.go`) | The bytes between two stalls that end a multiple of 100 ms apart are the limit |
| Compaction (`node/compactor/debt.go`) | A receiver postpones its followers' passes. Their debt later has a follower's bound, so a new leader refuses no appends for it |

The feedback loops fell from four on the disk to three: the latency share, the allowance and the throttle's probe. The code is not shorter.

## Method

`go test -v ./internal/storage/iosched` runs one scheduler on models of a disk, and `test/catchupmodel` three production nodes; `-trace` prints their disk work. Both use virtual time.
Cells are seconds until in step / worst 5 s p99 in ms, from one seed.

## Old and new

Old is 3053eddc. **New is c200b030, which also has a cheaper WAL bypass, shared syncs, a new deferral rule and reads without overlap.** The next section separates some of that.

| Row | Old | New |
|---|---|---|
| `queue-quarter-load` | 19.6/21 | 11.7/47 |
| `queue-compacting` | 32.7/39 | 24.5/44 |
| `queue-slow-random` | 19.8/50 | 16.7/44 |
| `queue-slow-compressible` | 8.6/37 | 7.0/40 |
| `queue-random` | 8.0/18 | 6.9/22 |
| `queue-peak` | 9.7/24 | 4.1/34 |
| `random`, throttled like the next five | 6.8/14 | 6.4/16 |
| `peak` | 7.9/20 | 7.5/22 |
| `slow-random` | 12.3/26 | 10.5/32 |
| `compacting` | 22.0/29 | 18.3/33 |
| `operation-limit` | 6.7/16 | 6.6/23 |
| `disk-pauses` | 6.9/26 | 6.4/30 |
| `long-disk-pauses` | 8.3/80 | 7.5/81 |
| `shared-disk` | 12.0/65 | 8.4/**82** |
| `ssd` | 2.5/3 | 1.0/4 |

The new scheduler spends the latency budget that the old one left unused.

## Steps

| Change | Row | Before | After |
|---|---|---|---|
| The first version, with nothing else changed | `ssd`; `queue-quarter-load`; `queue-compacting` | 2.5/3; 19.6/21; 32.7/39 | 0.9/4; 18.4/31; **39.7/73** |
| Least squares instead of gradient steps | `queue-compacting` | 35.6/50 | 34.2/44 |
| A latency share instead of a fixed 62% less the ambient delay | `queue-slow-random` | 41.8/36 | 17.4/45 |
| The receiver postpones compaction, with new weights | `queue-compacting` | 32.8/46 | 25.9/46 |
| A term for time outside the device | `queue-quarter-load-busy-host`; `queue-replay-starved-host` | 17.6/49; 60/173 | 17.7/48; 53/715, and 29 to 53 s in nearby variants |
| No window during a WAL write, and no sample from a job that overtakes one | 32 MiB/s with separate syncs, MiB/s / p99 | 16.1/16 with the first part alone | 19.7/26 |
| The period is at most a third of the target | `queue-quarter-load`, whose roofline is 10.0 s | 10.8/41 | 10.9/31 |

## Real processes

Single runs, as diagnosis. Generated scenarios ran on 8 reserved cores of a busy machine. Cells are time / roofline, and the p99 in ms. Old is dd740aab, which counted only the last start of an interrupted transfer.

| Seed | Old | New | What remains |
|---|---|---|---|
| 5 | 2.3, 31 | 1.27, 48 | |
| 7 | 2.1, 44 | 1.34, **64** | One stall of up to 100 ms when a source starts to defer |
| 8 | 5.4, appends failed | **3.8, 549** | The sources write live records twice and do not defer, which leaves 1.4 of 13 MB/s |
| 12 | Never in step | **1.60, 75** | The WAL's period is at its minimum, so the delay is probably not the disk's |
| 13 | 2.5, 29 | 1.50, 36 | |
| 14 | 3.1, 65 | 1.46, **69** | As seed 7 |
| 15 | 1.5, 60 | 0.85, **61** | Measured before the period was limited to a third of the target |

Seed 13 had a p99 of 73 ms while its sources deferred: the seven syncs of `wal.RetainFiles` each waited behind a job. They are now three, and no job starts behind a late write.
The stall at a deferral's start may be the allocation of a whole ring of files inside one WAL write; that was not verified.

A black-box harness with ext4 on modelled disks ran 7a5ba36b on 32 cores, **two clusters at once**:

| Workload | In step after the last start | p99 without and with the catch-up, ms |
|---|---|---|
| A node returns to compacting disks at a quarter load | 19 s | 34 to 42; **51 to 87** |
| Four tailing consumers and a replay, which took 18 s | 11.5 s | 35; **67 to 74** |
| One group at 10,000 appends/s | Within the limit of 20 s | 37 to 48; **109 to 129** |

The catch-ups now finish, but miss the latency target there. A trace of a 55 s form of the first workload showed one cause. On ext4 the fit moved the sync's cost into the
time outside the device. The ambient delay rose to 4 to 8 ms, which widened the window, whose queue confirmed that delay. Now only a delay above the disk's budget counts:

| One run each, on 20 reserved cores | In step, s | p99 of the four windows from the restart, ms |
|---|---|---|
| Before | 19.3 | 57, 77, 62, 53 |
| After, beside other tests | 21.0 | 65, 44, 53, 51 |

The backlog of about 220 MB has a roofline near 10 s, so **both the time and the p99 still miss.** Single WAL writes take 60 to 70 ms, perhaps for ext4's journal. The model measures 21 of 33 MB/s on
a source, because the file system's own requests are not in its samples. The rows with a scheduling delay above were measured before this change.

### Headroom

The design first had no allowance, on the guess that a short queue bounds the delay. It does not: backfill also loads processors, links and the file system's journal.
Traces of shortened workloads, each alone on 20 reserved cores of a busy machine, showed three more causes:

- Noise ratcheted the sync's cost to zero, because falls were trusted and rises were not. The WAL then wrote back to back.
- The read of a gap of a few KB was estimated at a whole request, so a source started one per WAL write.
- The flush lagged slightly beside a backfill and started a deferral. On ext4, the WAL write that creates its files takes 50 to 113 ms. The flush's weight now rises sooner.

| Workload, single runs | Build | In step, s | p99 before the restart; from it on, ms |
|---|---|---|---|
| Compacting disks | With the allowance | 21.9 | 38; 86, 55, 45, 54 |
| | And those three fixes | 17.8 | 38; 48, **52**, 38, 36 |
| A rack restart | 3c06bf10 | 10.1 | 29; 78, 79 |
| | With the allowance and the fixes | 6.0 | 26; **63**, 46 |
| Four hot groups, short of CPU | 3c06bf10 | Over 19 | 49 to 64; 222 to 572 |
| | With the allowance and the fixes | **Over 19** | 48 to 59; **59 to 90** |
| Readers and a replay | Before the allowance | 5.2 | 32; 42, 39 |

On a disk of 8 MiB/s, an append could wait for two long jobs in a row (p99 52 ms). After one such wait, the next WAL write now goes first.

A period of ten syncs beside routine jobs cost about 6 ms of p99 without any catch-up, so it now follows the jobs' urgency. That change came after these runs.
With all of this, generated seeds 7, 13 and 14 gave 1.41 at 54 ms, 1.67 at 42 and 1.56 at 69, so **all three miss**: the headroom cost them 5 to 11% of their speed.

## What failed

- **Gradient steps on the logarithms of the costs.** They predicted common operations well, but after a disk had slowed 100 times they kept 2 GB/s for 10 s, because the sync's cost absorbed the error.
- **A rate from any two stalls.** Random pauses then lowered the limit step by step, to 0.3 MiB/s on a disk with 55 to spare. Agreement of two measurements was not enough either:
  steady live traffic agrees with itself. A throttle's stalls also end with its slices, and must outnumber those that do not.
- **Virtual time at a fixed price.** One step of a compaction at weight 0.5 kept the class waiting for 18 s after it had become urgent. A change of weight now reprices what a class has used in advance.
- **Urgency that ended with the pass's commit.** The step that deletes the replaced file then starved, and an erasure missed its deadline.
- **Crediting only older operations to a sample.** It gave the best bandwidth on a starved host (about 100 of 105 MB/s), but 15 of 21 MB/s where jobs are split.
- **Trusting a slower fit less the longer the time outside the device.** A wrong model then looks like such time, and stays wrong.
- **An unbounded term for that time** halved the starved host's catch-up (26 s), but took the sync's cost on clean disks.

## Costs that remain

- **An unknown throttle stalls the WAL three to five times,** for up to 100 ms each. A start at 2 GB/s cannot avoid the first. A limit that halves has a p99.9 of 67 ms over 17 s, where the old design kept 50.
- **A disk that pauses for 45% of the time** gives 45 MiB/s at a p99 of 68 ms, against 14 at 47 before and 42 without backfill.
- **A slow throttle on a starved host** is not recognized, and triples a p99 that already misses the target.
- **With 10 ms of scheduling delay per operation,** the measured bandwidth varies between 40 and 120 MB/s for a true 105. That can start a deferral, whose small serial reads then limit the catch-up and replays to a few MB/s.
- **A load whose p99 is above 40 ms by itself holds the allowance at its minimum,** although the backfill is not the cause.
- A deferral still creates its files inside a WAL write. Creating them in advance is the next step.
- A job counts as one request, so reads of references lower the measured bandwidth.
- A burst gets 72% of the disk.
