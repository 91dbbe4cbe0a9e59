# Compaction

## Problem

Replicas hold different mixtures of their own data and of snapshots from sources at other compaction points,
and must reach the same records for the same target, after any crash, in bounded memory. The point advances by
a fifth of the retained size, and an advance must not cost the whole snapshot.

## Design

Each range has a durable clean point: none of its records is replaced by a record below it. A pass starts at the
lowest clean point, loads keys until the target or until its table is full, and then visits ranges in offset
order. The order means that a tombstone is never purged before the record that it replaced.

Backfilled ranges start with clean point 0, whatever their source's compaction point. Trusting it fails: a source
that lacks x@5 (dropped elsewhere for x@9) keeps x@1 at point 7, and a receiver that gets x@5 from a third
replica would keep both. Distrust costs one read of the backfilled data.

A replica that holds blocks from beyond its target cannot match the others until the target reaches those blocks'
point. Until then its readable end is a fixed point, not one comparison: if range A is compacted to 9 and range
[7, 12) to 20, a replica that holds 12 offsets can serve neither.

Keys are 128 bits of SHA-256. A non-cryptographic hash would let a client construct a collision and delete another
key's record. An entry takes 24 bytes, so 16 MiB holds about 400,000 keys per pass.

## What each change gains

`BenchmarkAdvance`: 300,000 records of 1 KB in ten advances, in bytes per stored byte.

| Change | Workload | Before | After |
|---|---|---|---|
| Rewrite only ranges that lose a record | Distinct keys | 5.5 written (computed) | 0.007 |
| Key files, built the first time that a range is checked | Distinct keys | 5.5 read (computed) | 2.16 |
| Count survivors per loaded region, and skip regions without any | 20 keys | 2.07 read; 443, 468, 381 MB/s | 1.03; 875, 650, 897 MB/s |

The speeds are alternating runs on the in-memory file system of a shared machine. Key files could be written while
keys are loaded, which would save the second read of distinct keys, but with few keys they would all be wasted.

One run on a real disk, with 2.6 GB of compressible records (246 MB stored), 16 MiB of memory, on a busy shared
machine. The heap figure is sampled after collection and includes the test's own data.

| Keys | Advance | Read | Written | Time | Live heap |
|---|---|---|---|---|---|
| 20 | First 2,000,000 records | 210 MB | 25 KB | 3.3 s | 3.9 MB |
| 20 | Next 200,000 | 21 MB | 25 KB | 0.4 s | 3.9 MB |
| Distinct | First 2,000,000 records | 403 MB | 13 MB | 10.3 s | 17.4 MB |
| Distinct | Next 200,000 | 74 MB | 2.8 MB | 1.9 s | 14.4 MB |

## What remains expensive

Updates spread evenly over many keys touch every segment: with 100,000 keys, 4.4 bytes are read and 2.4 written per
stored byte, and that grows with the snapshot. Deletion bitmaps beside the segments would defer those rewrites, but
every read and every backfill would have to apply them, and blocks could no longer travel as stored.
[compaction-schedule.md](compaction-schedule.md) defers the whole pass instead.

## Smaller decisions

- A segment that the compaction point cuts is not split. The output shadows its prefix, and the next advance frees
  it. Copying the rest would cost up to 16 MiB per advance, several times the advance for small retention.
- Rewritten blocks never merge records from different 10-minute intervals of append time. Otherwise a small snapshot
  would be one block that is always as young as its newest record, and `retention.ms` would never remove anything.

## Blocks that end inside a batch

Compaction divides a compressed batch that would otherwise grow, and replicas that compact in different steps divide it
differently. A gap can therefore end between two batches of one source and inside a batch of the next. Both blocks then
held that batch whole. A read took all of it from the first block, whose copy of the later records no pass compacts, so
replaced and deleted keys could return, and records that only the second block kept were skipped.

| Option | Outcome |
|---|---|
| Never divide a batch | Batches outgrow the limits of consumers, and a former log start still ends a block inside one |
| Cut the batch when a block is trimmed | Misses extents that a newer file cuts, and blocks that are already stored |
| **A block serves only its own offsets: reads and rewrites cut the batch** | Chosen. The batch at the log start stays whole |

`TestBlocksThatEndInsideBatches` assembles a store from random ranges of two sources. All 50 seeds failed before.
