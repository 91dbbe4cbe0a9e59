# Pacing catch-up

## Problem

Backfill competes with live appends for the receiver's disk and link and for those of its sources. The
spare capacity depends on the hardware and changes with the load, so a configured rate is either slow or
harmful. The disk side is in [io-scheduler.md](io-scheduler.md). This page covers the network side and the
system as a whole.

All figures are from `bench/scenarios/catch-up/` in the three-node form of docs/catch-up.md on an 8-core VM,
with emulated limits unless stated. They are single runs unless a range is given.

## No pacing, a fixed rate, or feedback

0.9 GB of random bytes; the variants ran in turn, three times (`--experiment catch_up.disable_pacing=true`,
`catch_up.fixed_bytes_per_second=N`). The p99 before the restart was 15 to 17 ms. The third round ran on a
build with later changes to the I/O scheduler.

| Variant | In step, s | Worst 5 s p99, ms | p99.9, ms |
|---|---|---|---|
| No pacing (32 MiB in flight) | 16.1, 15.5, 16.0 | 73, 65, 104 | 84, 77, 123 |
| Fixed 60 MiB/s | 17.1, 17.0, 17.2 | 31, 29, 30 | 37, 35, 50 |
| Fixed 50 MiB/s | 19.3, 19.2, 19.3 | 23, 22, 21 | 31, 27, 26 |
| Fixed 40 MiB/s | 25.5, 23.6, 25.4 | 20, 19, 18 | 23, 23, 22 |
| Feedback | 19.0, 19.1, 20.3 | 21, 19, 20 | 32, 24, 26 |

Pacing costs 20% of the time and removes every window above 50 ms. Feedback equals the fixed rate of the
same duration at 2 ms less latency. The best fixed rate for this profile is 12% faster than feedback, at 10 ms
more and with a p99.9 at the limit; it is three times the whole disk of the slow profile. The first fixed-rate
variant kept the whole cap in flight and had a p99 of 56 ms at 30 MiB/s. That was a straw man, so it now has a
window of 20 ms.

## Network

A rate controls the growth of a queue, while a window controls its length, so the network uses a window: at the
receiver for requested bytes, and at each source for unconfirmed ones. The signal is the round trip on the live
lane minus its baseline, as the median over peers: a queue on the node's own link delays all of them.

In the model of `internal/catchup` (a 36 MiB/s link, either direction), the round trip's p99 is 9 ms against 431 ms
without pacing, at 91% of the link. In the lab with 500 Mbit/s links, random bytes take 1.18 times the roofline
at a p99 of 24 ms.

## What each change gained

| Change | Before | After |
|---|---|---|
| A receiver that no commit waits for may delay its own WAL 2.5 times as long, and ramps faster. Four streams instead of six and decay of unused rates landed with it. | telemetry 7.5 s, random 55.2 s | 6.8 s, 47.7 s |
| A longer WAL target during backfill and after a start, and no sync of a store's parent directory after a restart | about 700 segment syncs during a telemetry catch-up | about 200; the time did not change (6.7 to 6.9 s), in builds that also had the next row's change |
| Reads and writes share one window on a single queue; flushes are split to it; the disk's target excludes two round trips | slow profile: p99 73 ms, p99.9 77 | 47, 54 |
| The receiver's WAL stays prompt when round trips take a quarter of the target | slow profile: p99 47 ms, p99.9 54, 32 s | 43, 50, 38 s |
| Responses from segments are bounded by the peak queueing delay | two replaying consumers, kernel limits, random: p99 133 ms when they start | telemetry, which loads the link more: 20 ms, and 34 ms during catch-up |
| Checkpoints are paced at 24 MiB/s per link | 2,000 producers per group: p99 75 ms | 23 and 37 ms in two runs |
| A finished segment sync starts the next one, instead of the next tick | at most 320 syncs a second; a preload into 250 groups filled the WAL and failed | it completes |

## Failures and wrong guesses

- **Admission refused appends during catch-up.** After a second failure both remaining disks were saturated by
  design, the mean commit took 21 ms, and admission read that as overload: 48,000 refusals and a p99 of 57 to
  119 ms. With a higher threshold and a smaller window there were none. Admission has since been redesigned
  so that latency alone refuses nothing.
- **The shared window starved reads.** Two small writes were always in progress, so a read never fitted, and
  backfill ran at 1.7 MB/s under heavy flushing. The direction that is behind in its share now holds the other back.
- **Scrubbing collapsed the read rate.** A waiting job with low throughput was taken for a saturated device, and
  the rate fell to 2 MiB/s before the catch-up began. That rule now stops at the initial rate.
- **Requests smaller than a block** were answered empty every second time. They now cover the last block's size.
- **On a host with four times more runnable threads than cores**, every WAL write was late, the rate fell to its
  floor and the flush with it, until the WAL was full. The floor now covers a lagging flush. That run was not
  repeated under the same load, and a later one on a starved VM did not finish a catch-up at 70% load in two minutes.

## The distance to the roofline

Kernel limits, random bytes, MiB/s on the receiver: WAL 17, flush 16, backfill 66. The limit is fully used, and
the time is 1.44 times the roofline: 1.27 from writing live records twice, and the rest from batch headers
(4%), padding and one second of startup. With emulated limits, syncs take another 13% of the single queue.
Avoiding the second write would mean keeping the whole catch-up's live traffic in the WAL, which unbounds replay,
or not rejoining until the gap is filled, which gives up the quorum. Neither was built.

Telemetry is short enough for startup to matter: 0.75 s to start and replay the WAL, and 0.3 s for peers to
contradict the node's disk, against a roofline of 4.5 s.

## Jitter looked like a queue

On 60 machines behind software tunnels, four returning nodes with the same backlog fetched at about 60, 40, 15 and 5 MB/s. The slowest
had round trips of 8 to 18 ms against a minimum of 1 to 4, with or without backfill. Baselines follow the lowest samples, so that
jitter counted as queueing delay and held its window near 100 KB.

The engine now learns the delay that remains while the window is at most 128 KiB, up to three times the target, and subtracts one and a
half times that. Restarted with this change in mid-transfer, the same node fetched its remaining 1.6 GB in 39 s (41 MB/s; one run). A
further filter, the minimum of four ticks, raised the mean window of a model from 0.9 to 1.0 MB and was not kept.
