# Writing live records once during catch-up

## Problem

A returning node wrote each live record to its WAL and again to a segment. With random bytes and a 100 MiB/s limit that was WAL 17, flush 16 and
backfill 66 MiB/s. The roofline writes live records once, so the second write alone made 1.27 times the roofline, of 1.44.

## Options

| Option | Outcome |
|---|---|
| Keep live records only in the WAL until the catch-up ends | Replay time and memory grow with the catch-up. Not built. |
| Do not rejoin until the gap is filled | Gives up the quorum; see [catch-up-planning.md](catch-up-planning.md). |
| Write each committed entry's metadata without its records | About 8% of the bytes, a new record format, and a replay that applies batches that it does not have. Not built. |
| Write the replica's own checkpoint in place of committed entries | Chosen. 3% of the bytes, and no change to any format or frame. |

## Why it is safe

The follower holds new entries in memory and does not acknowledge them. One that commits anyway has committed without this replica, which is what a gap
may cover. Every 250 ms it saves a checkpoint at its commit index and acknowledges that. On disk and on the wire this equals a rejoin at a leader's checkpoint, so a
crash leaves an ordinary gap, and a new leader that counts the acknowledgement commits only what a majority of others already holds.

- It reports itself incomplete until the skipped records are synced in segments. So it is not in step, and is no copy for a membership change or `safe-to-stop`.
- It saves all held entries before a vote, a base and a leader's checkpoint.
- An entry that has not committed after 75 ms is saved, and so is every entry of the next second. Commits therefore resume before a failure is detected.
- Only a replica with a gap starts a bypass, so two replicas never rely on each other.
- Skipped bytes count as WAL bytes, which keeps the memory bound and the sync schedule.
- It saves the entries themselves unless they are twice the size of a checkpoint, which holds the producer table.

The simulator's small backlogs rarely reach a bypass, so a third of its seeds force one again and again (`AlternateWALBypass`). It catches an
acknowledgement of held entries, and a replica that reports itself complete too early.

## Each change's gain

Three nodes on an 8-core VM, shipped binary, kernel limits. The four builds ran in turn, three times. The rooflines are 4.5 and 26 s.

| Build | Telemetry, s | Worst p99 (before the restart), ms | Random, s | Worst p99 (before), ms |
|---|---|---|---|---|
| 0.1.0 | 5.36, 5.48, 5.44 | 22 (10), 11 (5), 13 (5) | 38.6, 38.6, 37.1 | 12 (4), 10 (6), 27 (19) |
| No wait for witnesses once all have confirmed, and the [pacer's changes](catch-up-pacing.md) | 5.13, 5.36, 5.02 | 21 (13), 15 (11), 8 (5) | 37.6, 37.7, 37.8 | 12 (5), 11 (5), 23 (13) |
| And the bypass | 4.59, 4.76, 4.68 | 25 (8), 20 (9), 13 (6) | 30.6, 30.4, 30.3 | 11 (5), 13 (6), 25 (5) |
| And writes that saturate the disk while no commit waits | 4.52, 4.60, 4.58 | 26 (10), 27 (8), 15 (7) | 30.6, 30.3, 30.0 | 12 (5), 13 (5), 12 (5) |

The bypass costs about 5 ms of p99 with telemetry, since commits wait for the slower of two replicas, as they did during the outage. It also costs the early finish of
small groups: a node's replicas are now in step together. Ending it per group would, by calculation, keep half of the gain.

Saturation gains only 2% here. It stays for disks that pause for other reasons, where stalls would cut the rate: in the model, with a pause of 80 ms each second,
it writes 77 MiB/s against 23. With pauses of 40 ms or none it is up to 10% slower. On 12 nodes that shared one disk, it took 31.0 s against 31.9 (one run each).

## The remaining distance

One returning node of 12, from its reports every 250 ms.

| Seconds | Telemetry | Random |
|---|---|---|
| Roofline | 4.35 | 25.14 |
| Process start, and replay of 48 MiB of WAL at the read limit | +0.62 | +0.62 |
| Witnesses, probes and checkpoints | +0.17 | +0.21 |
| Ramp of the windows and rates | +0.32 | +0.3 |
| Stored size against the roofline's estimate | −0.67 | +2.07 |
| Live records as stored, with checkpoints and padding, against the roofline's 14.3 MiB/s | −0.39 | +0.95 |
| The last gaps and the final syncs; with random bytes also pauses of the shared disk | +0.15 | +1.7 |
| In step | 4.55 | 30.99 |

Random blocks are stored raw, with 4 to 9% of keys and batch headers that compression would partly remove. Halving the WAL would save 0.25 s and double the
segment syncs in steady state. Neither was tried.

## Wrong guesses

- **That a rate of 2.5 times the throughput is harmless behind a throttle.** The whole budget of each 100 ms slice went out in one burst. It is now 1.15 times.
- **That leaving saturation should restart from the throughput.** When the sources were the bottleneck, that held the rate at 24 MiB/s.
- **That the slow profile would gain.** With the bypass it took 14.3 s against 13.8 without, and p99.9 rose from 45 to 53 ms. Its sources are the bottleneck: their WAL syncs take
  4 ms each, and a p99 of 43 ms leaves no room for more reads. So the bypass stays off where two round trips take a quarter of the latency target.

## Deleted switch

d88563d deleted `disable_wal_bypass`. Its parent, ce03930, still has it.

The periodic checkpoint and the rule for slow networks were [later removed](catch-up-bytes.md#a-bypass-without-writes).
