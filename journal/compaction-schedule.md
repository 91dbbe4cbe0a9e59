# When to compact, and more keys than memory

## Problem

A pass ran after each fifth of the retained size, and one replaced key rewrites a segment. With 0.1% late updates
every pass rewrote the snapshot. A pass with more keys than its table rewrote it once per table.

## Options

| Option | Verdict |
|---|---|
| Leave garbage below the point | Not built. `cluster verify`, the purge of tombstones and the simulator rely on exact content there |
| A pass when the backlog reaches 3/4 of the snapshot, like Kafka's dirty ratio | Not built. It has no state, but writes 2.3 bytes per new byte (computed) to remove 0.1%, and misses a mass deletion, whose tombstones are small |
| A pass at 40% estimated garbage | Chosen, and [later lowered](#twice-the-live-data): 1.5 bytes written per byte removed, and a byte is removed once |

The estimate samples bytes, not keys, so a few large values cannot hide: at most 2,048 records, each marked when its key
recurs. Every replica samples, because its bound needs the estimate and it may become leader; the log carries nothing new.
That costs one read of the new data. A snapshot below the slack keeps the old schedule and is not sampled.

The bound counted at least 60% of the sampled bytes as live, so that a mass deletion would refuse no appends. That was
wrong: in a flood the sampler lags, and garbage beyond 40% raised the bound. The floor is now capped by the highest
estimate since the last pass.

## More keys than the table

The default table holds about 650,000 keys. Commit 4ccd17c marked replaced records window by window in a bitmap and rewrote
once, but read the log once per window: 15 times for 10 million keys (computed). Now the hashes are spilled by partition
(about 18 bytes per record), each partition yields a sorted run of surviving offsets, and the rewrite merges the runs.
On a disk without room for that file, the job falls back to one pass per table.

## Measurements

One node, default memory, data in tmpfs, single runs on a shared machine, before columnar blocks. Values of 1,000 bytes, 170 of them
random. The keys are written once, and then 2.25 times as many records follow. Bytes of compaction per flushed byte:

| Keys | Retained | Pattern | Written | Read | 3d63ece, at 40 MB/s |
|---|---|---|---|---|---|
| 600,000 | 205 MiB | 0.1% late updates | 0.004 | 1.05 | 5.0 and 7.9 |
| 600,000 | 205 MiB | Distinct | 0.004 | 1.06 | |
| 600,000 | 205 MiB | 20 keys | 0.15 | 2.7 | |
| 600,000 | 205 MiB | Uniform | 0.88 | 4.1 | 4.4 and 6.6 |
| 600,000 | 205 MiB | Zipf 0.8 | 0.84 | 4.0 | |
| 5 million, 100-byte values | 205 MiB | Uniform | 1.65 | 5.5 | |
| 8 million | 2 GiB | 0.1% late updates, 3 GB | 0.001 | 1.05 | |
| 6 million | 2 GiB | Uniform | 0.99 | 4.5 | |
| 6 million | 2 GiB | Uniform, with the corrected floor | 1.01 | 4.6 | |

The producer was unthrottled, so these runs hold two to three cycles. At most 399 MiB were resident. The correction lowered the peak
stored size from 2.80 to 2.58 times that of the first copy of the keys; the bound's fixed part accounts for 0.46 of that. It also made the
producer wait at the bound, for up to 12 s at 146 MB/s. A mass deletion was only checked at 3 MB (`TestMassDeletionStartsAPass`).

## Twice the live data

At 10 GB the log peaked at 2.1 times the live data, for three reasons.

1. The factor of 1.9 left no room for the default 2 GiB of retained bytes and the 0.67 GB of allowances. A pass is now due at
   a third of garbage (1.5 times the live data, 2 bytes written per byte removed), and the factor is 1.6.
2. For a restart after a mass deletion, the live data counted as at least the sampled bytes divided by that factor. In a flood
   those bytes include the allowance, so each pass raised the bound by it. That floor now applies only at a restart.
3. The highest estimate since the last pass is also the largest error. It now keeps the bound only at the size at which a pass was due.

Three nodes in memory, in simulated time, on disks of 20 MiB/s. The retained bytes and the allowance are scaled as for 10 GB of live
data, and five times that data follows. Cells are the highest uncompressed size of any replica, retained bytes included, as a multiple
of the live data, and then the bytes that compaction wrote per new byte. A flood is 5 MB/s, and waits at the bound in each cycle.

| Live data | Load | Before | With 1 | With 1 and 2 | With all |
|---|---|---|---|---|---|
| 60 MB, values of 1,000 bytes | Uniform, 0.3 MB/s | 1.98; 1.31 | 1.84; 1.85 | 1.84; 1.85 | |
| The same | Uniform flood | 2.42; 0.73 | 2.21; 0.99 | 2.02; 1.16 | 2.00; 1.20 |
| The same | Zipf flood | 2.40; 0.82 | 2.17; 1.07 | 2.02; 1.28 | 1.97; 1.39 |
| The same | Cyclic flood | 2.27; 0.04 | 2.02; 0.05 | 2.02; 0.05 | 2.00; 0.06 |
| 27 MB, values of 40 bytes | Uniform, 0.2 MB/s | 1.99; 2.21 | 1.82; 2.96 | 1.82; 2.96 | |
| The same | Uniform flood | 2.53; 1.31 | 2.20; 1.64 | 2.03; 1.96 | 1.99; 1.98 |

Unflushed batches do not scale down, so the three floods were repeated with 200 MB: 1.93, 1.96 and 1.96. All files of the store,
the spill included, then took up to 2.02 times those of the first copy; with values of 40 bytes, 2.73 times. Twice the samples
changed the peaks by -0.03 to +0.05, and were not kept. The cost: a uniform flood takes 22% longer, and a Zipf flood 31%.

## What remains

- Garbage is counted in uncompressed bytes. If it compresses much better than the live data, a pass costs more per stored byte.
- Below about 55 stored bytes per record, the spill takes a pass with millions of keys over 3 written bytes per new byte (computed).
- A pass frees nothing until it has read all keys, so a group at its bound waits for that read.
- Tombstones in a group with little garbage stay until `max.compaction.lag.ms` or `topic compact` forces a pass.
