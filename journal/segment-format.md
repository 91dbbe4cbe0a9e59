# Segment format

## Problem

A store must take live writes and backfill at once, with direct I/O, on a device where a sync costs 1 to 4 ms
and delays the WAL. A node opens 167 to 500 stores of up to 10 GB within about a second, on 100 MiB/s: under
600 KB of reads each. docs/contributing/formats.md has the result, and [figures-0.2.0.md](figures-0.2.0.md#segments) its figures.

## Finding the durable end with one sync

The alternatives were costed on paper and not built. The costs are for 167 groups of random values at
150 KB/s, synced every 5 s.

| Option | Syncs | Read at startup |
|---|---|---|
| A manifest that is synced after the data | 2 or 3 | Small |
| Scan each open segment | 1 | About 1 GB |
| Header written before the sync; verify what it covers | 1 | 125 MB |
| Header written after the sync; scan beyond it | 1 | 62 MB, and a sync per store |
| **Both: announce, sync, confirm** | 1 | 8 KiB per unlisted file; one sync's data only if the confirmation was lost |

The two header writes add 8 KiB per sync, which is 0.08 ms of device time beside the sync's 1 ms or more.

## The index is the header

With at most 96 spans per file, the whole sparse index fits in a slot. So there is no footer, no sealing step
and no index to rebuild, and the two slots are each other's backup. The price is that a read covers a whole
span. Sequential readers that ask for 1 MiB read 1.00 to 1.04 times the stored bytes; on JSON, reads of
256 KiB of records cost 3.1 times, reads of 64 KiB of records 10 times, and backfill reads of 64 KiB of blocks
2.1 times. A per-reader position cache would remove that; it is not built.

## The manifest is a cache

Reading 1,000 headers would take 8 MB; the manifest takes 48 KiB. Files describe themselves and the higher ID
wins an overlap, so a repair or a compaction commits by creating a file, and a damaged manifest loses no data.

## No descriptor cache

Each operation opens and closes its file. That removes reference counts and any limit shared between stores,
and costs two system calls per 256 KiB. A reader that loses the race with a deletion looks its range up again.

## Preallocation

During a 12-node catch-up the device served 10,000 to 23,000 reads a second of 20 to 40 KiB, although backfill asks for 128 KiB or more. A direct
write is allocated at once, and a hundred files grow in turn, so each flush of about 40 KiB was an extent of its own. The scheduler's counters hid
this, because they count calls. On a volume with a limit on operations it would slow catch-up and replay by the same factor.

| Option | Outcome |
|---|---|
| Allocate the whole segment | 16 MiB for each quiet replica and each restart. Not built. |
| `FALLOC_FL_KEEP_SIZE` | Needs a new call in every file system wrapper, and the simulator would not charge the space. Not built. |
| **Extend the file in doubling steps, up to 512 KiB** | Wastes at most the file's size or 512 KiB. Readers never used the file's size, so the format is unchanged. |

| 12 nodes, telemetry, kernel limits | Without | With |
|---|---|---|
| `rack` with 7 GB, one run each: device reads per second at 450 MiB/s | 10,000 to 11,900 | 3,100 to 5,000 |
| The same runs: worst p99, ms. The host took 1.3 cores in the first and 0.3 in the second | 31 | 15 |
| `rack-1000-groups`, in turn: worst p99, ms | 31, 32, 39 | 30, 29, 40 |
| The same runs: in step, s | 5.7, 5.0, 4.9 | 5.2, 4.9, 4.9 |
| The same runs: processor time that the host took, s | 29, 9, 3 | 7, 5, 178 |

The fall in reads is certain. The first pair suggested that p99 halves, and the alternating runs did not confirm it.

## Padding

Each write is padded to a page, so that a torn write can never touch durable bytes. Padding and headers
together add 8.4% to JSON blocks and 2.3% to raw ones. Keeping the partial page in memory would save only the
padding of writes that no sync follows, and readers would have to merge it.

## What the model tests found

- The announcing slot first held the old index and only the new end position, and recovery rebuilt the index by
  scanning. After a lost confirmation, one flipped bit then cost everything behind it, even in a file whose
  damage had been repaired. The slot now holds the new index, and spans verify independently.
- A damaged manifest went unnoticed until the next start, where it brought back ranges that had been dropped as
  damaged. The scrubber now verifies it.

Found by reasoning: a retry after a failed write could leave valid blocks with other boundaries inside the
file's range, so a failed write seals the file. Treating every read error as damage would let a transient
fault discard good copies on all replicas, so only a repeated failure at one span does.
