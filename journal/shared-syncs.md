# One sync for many stores

## Problem

Each replica synced its own store to release the WAL: one call for the segment, one for the directory after a new file, and two for the
producer snapshot after each compaction point. A backfill added its own every 1.3 MB, and wrote nothing meanwhile. With 120 replicas, a
receiver synced [50 times a second](catch-up-diagnosis.md), at 2 ms each. With 640, a deferred flush that wrote almost nothing took
[21 to 44% of the disk](stepdown-diagnosis.md).

## Options

| Option | Outcome |
|---|---|
| A longer WAL, and so rarer syncs | The replay is part of every catch-up: 4 s of live records already take a second to read. Not built |
| `syncfs` | It also waits for the page cache of every other program, and writes the file system's metadata in place. Not built |
| Let the next WAL write's flush cover the segments | A new extent is durable only with a journal commit, and a WAL write may bypass the device's cache instead of flushing it. Wrong |
| Start the replicas' separate jobs together | The scheduler would charge each a whole sync, and start them one by one. Not built |
| **One job, with concurrent calls for up to 32 stores** | Chosen |

Concurrent `fdatasync` calls wait for the same journal commit, and the block layer merges the flushes that are queued. Every file and directory
still gets its own call, in the same order as before, so no durability rule or format changes and stores fail independently. A batch has up to
four rounds: snapshots, their directories, the directories of new segments, and the segments. The two header writes of each file remain.

Batches start 150 sync times apart, at most 400 ms, and at most a twelfth of the WAL's target. The first after a pause starts at once, as does a
full one. A batch that hangs in one file holds its other stores too, but three more batches may run.

[dense-servers.md](dense-servers.md) found no gain from starting syncs together. That was on a disk whose flush costs almost nothing.

## The models changed too

The lab's emulated disk used to charge every call a whole sync. It now lets a sync join a flush that is queued and has not started, so a round
costs two flushes, as it does in `test/catchupmodel`. The simulator's disk charges one. **Figures from the emulated disk before and after
this change do not compare exactly.** The model of a kernel device, with ext4 on it, is unchanged.

## Results

Single runs of six nodes with 120 replicas each, on ext4 over a modelled disk, on a busy host. They show counts, not latencies.

| Build | Syncs/s for the flush and the backfill, on the receiver | On a source that does not defer |
|---|---|---|
| Before | 50 | 28 to 30, from the diagnosis |
| Shared, without waiting between batches | 16 | |
| With the wait, and the rest of [catch-up-bytes.md](catch-up-bytes.md) | 7 | 9 |

Those are rounds. The device's own count on that source was 89 flushes a second, of which the WAL asked for 66 and compaction for 10, so a round cost about 1.5 flushes.
