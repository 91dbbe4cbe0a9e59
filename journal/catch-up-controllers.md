# Fewer catch-up controllers, and the limits that remain

## Problem

Thirteen controllers and estimators paced backfill, some only to undo others. Catch-up was also far from the disk's limit at
peak traffic and on slow disks that compact. The aim was one controller for the disk and one for the network. **That was not
reached:** two mechanisms are gone, and the rest share the latency budget, token bucket and rate meter of `internal/load`.
The saturation mode, ambient probe, jitter filter, replay limit and adaptive stream count remain.

All runs are rows of `bench/catch-up.sh`: three nodes on one 8-core VM, with kernel limits unless the row starts with `queue-`.
The VMs differ in speed, and a cell's runs come from several. Pairs are seconds until in step / worst 5 s p99 in ms.

## The latency limit (removed in dbdce71)

At 11,000 appends/s per server, the receiver got 35 MB/s for ten seconds and 70 afterwards. That fits the limit holding the
sources back until it had learned a new baseline. Each pair below ran in turn on one VM; "without" is 4d8b627.

| Row | With | Without |
|---|---|---|
| `peak` | 32.0/75, 37.0/63, 30.6/48 | 29.1/62, 28.8/39, 32.4/129 |
| `json`, 7 GB | 4.9/24, 5.1/42, 5.0/8, 4.8/28, 4.9/14 | 5.0/25, 5.0/30, 5.0/14, 5.0/21, 5.0/15 |
| `rack-surge.yaml`, telemetry | 5.1/80, 4.0/18 | 4.1/43, 4.2/31 |
| `rack-surge.yaml`, random | 27.5/36, 31.7/134 | 27.7/25, 28.1/59 |
| `queue-random` | 35.2/30, 36.6/37, 38.0/33 | 37.2/40, 45.9/44, 37.1/38 |

Under kernel limits it lowered the p99 in 5 pairs of 12. On one queue it was worth 5 to 10 ms, below the target. It was not
measured again with 12 nodes on one machine, the case that it was built for.

## The ambient probe's allowance for uneven delay (removed in db72f2d)

It had come with test bounds loosened from 1.2 and 2.5 to 1.3 and 3, which are restored. In the model it was worth 8.7 MiB/s
against 7.8 when most WAL writes are late, and cost 236 ms of p99 against 213 on the 5 MiB/s throttle.

That model is sensitive. A token bucket that kept its debt in bytes, and so repriced it at each change of rate, moved one ratio
from 1.01 to 1.30. The disk's bucket therefore counts device time, as before. The bound is shown for one random sequence only.

## Backfill before compaction (1d1c9a2)

In `queue-compacting` the receiver read 6 MB/s for compaction and wrote 4 to 7 of backfill. Compaction had full pressure from
three times the retained size, 6 MiB, although the replica drops records only at 262 MiB. Pressure now starts at half that bound.

| Build | Runs |
|---|---|
| 3d63ece | 52/59 |
| Before dbdce71 | 71/58, 58/113, 62/56, 111/57 |
| 4d8b627 | 54/78 |
| 1d1c9a2 | 59/52, 41/52, 46/56, 64/56, 56/56 |
| 54b4675 | 50/53, 47/57 |

The roofline is 21 s, so the goal of 1.5 times is missed, and so is the latency target. Against the one run of 4d8b627, this change
by itself shows no gain in time.

Since 4d8b627, compaction, scrubbing and deferred writes without pressure also yield to queued appends. Single runs showed no
effect: `trucks` reached 83% of the disks against 82%, and `flood-producer` a p99 of 49.7 ms against 44.0.

## The limit at the sources (54b4675)

`queue-slow-random` took 147 s, against 83 and 81 with 3d63ece, and 72 and 69 with `disable_deferral`. The sources had deferred their
flush. Back-to-back WAL writes then took 85% of the disk (167 syncs of 4 ms a second, and 3.8 MB), and backfill read 2.3 MB/s: a
referenced range takes many small reads, and each waits for a WAL write. While a backfill read runs, WAL writes now start at least
two of their shortest durations apart. Backfill then ran for 61, 66 and 68 s, against 152 and 161 s at 1d1c9a2. Only the first of these runs
was left to finish its final read: in step after 62.2 s, with a p99 of 48 ms. `queue-slow-json` did not change.

## Rejected: the WAL bypass on a slow network

The receiver's WAL takes 58% of a slow disk, so the bypass was tried again there, by deleting the condition `isNetworkSlow`.

| Row | Without | With |
|---|---|---|
| `queue-slow-json` | 26.5/41 | 20.7/48, 20.6/47, 20.9/47, with a p99.9 of 53 to 54 ms |
| `queue-compacting` | 59/52, 41/52 | 42/97, 31/103 |

## Against 3d63ece

Builds from 4d8b627 to 54b4675, some with the rejected bypass, which has no effect under kernel limits. Most of the gain is that of
[columnar blocks](block-compression.md).

| Row | 3d63ece | Now | MB received, before and now | Roofline, s |
|---|---|---|---|---|
| `json` | 19.0/18 | 8.5/46, 8.5/19 | 1,800, 740 | |
| `slow-json` | 20.3/6 | 9.5/5 | 358, 148 | |
| Bus positions, JSON, two sizes | 28.5/11, 22.8/54 | 16.1/17, 12.5/8 | | |
| Car tracks, JSON | 25.2/10 | 14.4/7 | 453, 244 | |
| OBD, JSON | 19.0/9 | 6.0/7 | 351, 87 | |
| Bus positions, protobuf | 29.2/9 | 13.9/6 | 542, 246 | |
| Car tracks, protobuf | 23.1/9 | 18.5/7 | 424, 329 | |
| OBD, protobuf | 7.3/7 | 3.5/5 | 116, 37 | |
| `random` | 30.4/16, 29.8/26 | 27.3/24, 28.0/15 | 2,500, 2,300 | 26.0 to 26.5 |
| `peak` | 34.8/54, 34.1/47, 34.3/18 | 29.1/62, 30.0/41, 29.8/24 | 2,000, 1,900 | 25.4 to 27.5 |
| `compacting` | 21.8/12, 21.9/10 | 21.4/11, 21.1/24 | 358, 334 | 17.3 to 17.8 |
| `long-absence` | 1.2/3 | 0.6/3 | 25, 10 | |
| `queue-random` | 40.8/34 | 34.3/32 | 2,600, 2,300 | 27.3 to 27.9 |
| `queue-slow-json` | 61.8/42 | 27.3/41, 26.2/40 | 356, 148 | |

Under kernel limits the receiver's disk is saturated, and it decodes no block. About 1.4 s are fixed at 100 MiB/s and 2.5 s at 20: the
start, and the final flush and syncs.

`queue-peak` never finished with 3d63ece, and was not run with these builds. Live traffic takes over 80% of its two sources' disks,
which then read 4 MB/s each.
