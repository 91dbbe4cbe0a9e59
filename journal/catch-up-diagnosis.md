# Why catch-up is slow beside compaction, and why its last bytes stall

A diagnosis of 3c06bf10 by tracing and ablation. No product code changed. **Most variants ran once**, so differences below
about 20% mean nothing. [stepdown-diagnosis.md](stepdown-diagnosis.md) covers stalling leaders and bursts.

## Findings

1. **The deferred flush starts the failure.** A source that defers reads 3 to 7 bytes per byte that it sends (otherwise 1.4), in
   1,000 to 2,000 requests/s (otherwise 480). Before the backfill starts, 3% of its commits are already late (otherwise 0.1%).
   Without deferral, the workload that never finishes is in step 32 s after the last start, at a p99 of about 30 ms.
2. **The duty cycle amplifies it, but is not the cause.** It pauses the sources 69% of the time for lateness that precedes the
   backfill. Without it the transfer is 2.5 times as fast, and still does not finish.
3. **The WAL bypass saves almost nothing with 300 producers.** A checkpoint holds the producer table (26 KB), which exceeds
   250 ms of a group's entries, so `skipCommittedEntries` writes over 90% of the live bytes anyway.
4. **The receiver's rate search leaves its disk idle.** Backfill waits for the rate limit a third of the time, at 79% utilization.
5. **The last bytes stall because the source drops chunks.** The send window (32 MiB) exceeds the bulk lane's queue (16 MiB).
   `answerRequest` forgets the request of a refused frame. At the end of a stream no later request follows, so the receiver
   waits for its timeout, which starts at 1 s and doubles.

## Method

An otherwise idle 32-vCPU AMD EPYC virtual machine, one cluster at a time, 33 to 40% of the processors busy. A black-box harness
outside this repository runs each node on ext4 over a modelled disk: one queue, 32 MiB/s, 2 ms per sync. Six nodes in three racks
take 12,000 incompressible appends/s from 300 idempotent producers, into 216 compacted groups, open-loop.

- **Full** (`network_card_replacement`, 190 s): node 4 is isolated four times, is down from 60 to 114 s and from 118 to 122 s.
  Node 1 is down from 126 to 138 s. Times below count from 122 s, so subtract 16 s for the time after the last start.
- **Short** (100 s): node 4 is down from 2 to 55 s.

[patches/diagnosis.patch](patches/diagnosis.patch) applies to 3c06bf10. It prints a trace line every 500 ms, and takes ablations
from `PACELOG_ABLATE`, joined by `+`. Its `diagnosis/run.py` summarizes a run. A share of disk time is bytes / bandwidth + syncs x 2 ms.
Utilization is the kernel's figure for the device, and includes the model's cost per request.
**These runs check no records:** the harness's final read of all replicas was skipped.

## Roofline

Live records take 7.5 of the receiver's 33.5 MB/s when written once. Five sources share the reads, so the receiver is the limit.

| Backlog | Live records written once | Twice |
|---|---|---|
| Short, 347 MB | 13 s | 19 s |
| Full, 482 MB | 19 s | 26 s |
| Full with 10 producers, 405 MB | 16 s | 22 s |

This charges nothing for syncs or compaction.

## Ablations

The p99 is that of the worst 5 s window from the return of node 4, without the window in which node 1 is killed.

| Workload | Change | In step after | p99, ms |
|---|---|---|---|
| Full | none | not in 68 s: 130 MB received, 326 left | 73 |
| Full | `noduty` | not in 68 s: 330 MB received, 186 left | 85 |
| Full | `nodefer` | 48 s | 33 |
| Full, 10 producers | `noduty+nodefer+period12` | 31 s | 47 |
| Short | none, two runs | not in 45 s: 21 MB left in both | not reported; 32 |
| Short | `nocompact`: deferrable classes stop during a backfill | not in 45 s: 49 MB left | 29 |
| Short | `period12`: at least 12 ms between WAL writes | 39 s | 33 |
| Short | `nodefer` | 36 s | 29 |
| Short, 10 producers | none, but the bypass works | 27 s | 49 |
| Short | `unpaced` backfill | 23 s | 674 |

In the window of the kill, the four full runs had 79, 68, 53 and 45 ms. With 10 producers, the short run had 152 ms just before the return.

## Where the disk time goes

Percent of the time, with syncs/s in parentheses. "Waits" is the state of the node's backfill queue.

| Run, node | WAL | Flush | Backfill | Compaction | Utilization | Waits |
|---|---|---|---|---|---|---|
| Full, source before the return (deferring) | 44 (89) | 4 (17) | 0 | 31 | 98 | |
| Full, source | 43 (85) | 4 (18) | 7 | 10 | 76 | **duty 69**, running 19, empty 11 |
| Full, receiver | 34 (54) | 20 (36) | 8 | 4 | 78 | empty 36, running 25, rate 21, window 15 |
| Full `noduty`, source | 44 (89) | 4 (17) | 18 | 9 | 93 | running 56, empty 25, rate 12, window 7 |
| Full `noduty`, receiver | 32 (42) | 22 (33) | 19 | 2 | 86 | running 48, rate 19, window 12, empty 12, probe 7 |
| Full `nodefer`, source before the return | 49 (108) | 29 (30) | 0 | 8 | 99 | |
| Full `nodefer`, source | 48 (105) | 28 (28) | 9 | 5 | 98 | window 46, empty 35, running 18 |
| Full `nodefer`, receiver | 27 (14) | 28 (28) | 38 | 3 | 98 | running 84, rate 6, window 5 |
| Full combined, receiver | 6 (14) | 28 (31) | 49 | 9 | 98 | running 83, rate 7, window 5 |
| Short, source | 51 (117) | 28 (28) | 6 | 1 | 97 | empty 63, window 23, running 13 |
| Short, receiver | 28 (21) | 22 (33) | 24 | 1 | 79 | running 53, **rate 32**, window 12 |
| Short `period12`, source | 43 (80) | 28 (28) | 6 | 1 | 87 | empty 72, window 17, running 10 |
| Short, 10 producers, receiver | 10 (29) | 28 (37) | 44 | 3 | 95 | running 71, window 13, rate 12 |
| Short `unpaced`, receiver | 23 (8) | 19 (20) | 60 | 1 | 100 | running 79, empty 21 |

- In the full run the duty level was 0.8 before the backfill. 2.8% of the commits were late but only 1% missed the target, so the
  exemption for a load that misses it anyway (2%) did not apply. In the short runs the duty cycle took 0 to 6%.
- The bypass kept 6.1 MB/s in the WAL and skipped 0.5. With 10 producers (checkpoints of 0.9 KB) it kept none and skipped 6.1.
- A 12 ms WAL period saves 8 to 10% of a source's disk time, and adds 2 ms to the median. It does not help the receiver, which already syncs 20 times a second.
- `nodefer` is no free fix. Compaction then gets 8% of a source instead of 31%, and its pressure is 0.12 instead of 0.08. These runs are too short
  to show whether it keeps up. Under a burst, deferral raises the goodput.
- Even the combined run takes twice the roofline. Its receiver is saturated, with only 13 MB/s of backfill.

## Unthrottled disks

Three nodes of 3 vCPUs on tmpfs, 2.5 GB in 100 groups, 5,000 live appends/s, a memory limit of 512 MiB unless stated.

| Change | Ready after, s | MB/s in each 0.5 s, one run |
|---|---|---|
| none | 4.4, 4.5; 5.1 with 4 GiB | 51, 117, 239, 498, 942, 1455, 1610, 0, 2 |
| `faststart`: initial rate of 2 GiB/s | 2.9; 4.8 with 4 GiB, which stalled | 130, 296, 617, 1179, 1787 |
| `unpaced` | 3.3, 5.9, 5.4 | 473, 1412, 1475, 1511, 1, 0, 0, 0, 0, 0, 0 |
| `unpaced+resend`: keep the request of a refused frame | 2.1, 2.2, 2.0 | 479, 1424, 1597, 1353 |

The last two ran alternately. The sources dropped 86 to 150 chunks per `unpaced` run, which caused 7, 2 and 7 stream timeouts. With `resend` there were none.
The ramp is the sources' read rate: a source waits for it for 1.6 to 1.9 s, the receiver for its own for 0.3 s. A higher initial rate leaves most
of the ramp, probably because `adjustRate` lets an unused rate decay to 24 MiB/s. The plateau is 1.6 GB/s, with the receiver at 2.2 of its 3 cores, so
a mean of 2 GB/s also needs less CPU per byte.

## Hypotheses

| Hypothesis | Result |
|---|---|
| The duty cycle causes the failure | Refuted as the cause, confirmed as an amplifier |
| References make a slow source | Confirmed |
| Compaction takes the backfill's disk time | Refuted for the short workload; `nocompact` was not run on the full one |
| WAL syncs are the main cost | Refuted for the receiver; 21% of a source's time |
| The last bytes wait for a source's flush or for a query interval | Refuted: the streams were open |
| Why a deferral does not end; whether discarded records are fetched | Untested |

**Failed attempts.** Three clusters at once, on 10 cores each, hit a 300 s timeout without output in every run. One cluster alone then spent over
70 s in the harness's final read, which probably explains that too, and lost the first short run's latencies. Why that read is so slow is unknown.

## Work packages

1. **Dropped chunks** (small; first). Keep the request until the lane takes its answer, and bound the window by the lane's queue.
   `catchup/{sender,window}.go`, `transport/sendqueue.go`.
2. **A bypass whose cost does not depend on producers.** Save a position, or the producers that changed, in place of the whole state.
   This changes the WAL format. `raft/bypass.go`, `replica/state.go`, `node/backfill/bypass.go`. Expected: 18% of the receiver's disk.
3. **Deferral only under overload.** Defer while two writes do not fit the measured device time, not because background reads slow the WAL, and count
   the later reads as its cost. Read retained WAL files sequentially. `node/deferral/{policy,materialize}.go`, `node/flush/references.go`, `storage/segment`.
4. **One scheduler of device time**, with costs per byte, request and sync that survive idleness and restarts, a guaranteed share for backfill, and a WAL period from the same model.
   It replaces `storage/iosched/{rate,duty_cycle,ambient,stall,spacing}.go`. It must still bound the queue: `unpaced` reached 674 ms.
   Removing the duty cycle before package 3 raises the p99.
5. **Fewer syncs and requests on the receiver.** Flush and backfill sync 50 times a second there, and it compacts while behind. Share syncs
   between groups. `catchup/writer.go`, `node/flush`, `node/compactor`. Untested.
