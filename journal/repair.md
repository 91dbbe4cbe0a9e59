# Repairing a node from its quarantined segments

## Problem

After one damaged WAL sector, or with a restored directory, a node takes a new incarnation. Its new replicas fetched
everything, although nearly all of it lay intact in the quarantine.

Those files may belong to another history: `group recover` reuses offsets, and can give up a range without changing the
term. They may hold a key whose tombstone has been purged, as in [stale-copies.md](stale-copies.md). Replicas also cut their
blocks at different offsets and compact at different times, so equal records are not equal bytes.

## The proof

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Compare the terms of the two logs | They are in the damaged WAL. It misses a range that was given up, and purged tombstones |
| Prove a shared history, and let compaction remove the surplus | Needs rules for the purge point of each extent, and still returns the records that a compacted group gave up |
| Compare the checksums of blocks or files | No two replicas have the same ones |
| **Reproduce exactly what a current member holds of a range** | The result is that of a backfill from that member, so no new rule of the protocol is needed |

The node reads one quarantined segment, which verifies its checksums, and asks a member, named by its replica ID.

| The range | Proof | The member reads |
|---|---|---|
| Uncompacted on both | The running digest at its end | One span |
| Compacted on either, with the same records | The SHA-256 of the records and their offsets | The range |
| Compacted further on the member | The member lists its offsets. The node removes the other records, and compares the SHA-256 of the rest | The range |
| Anything else, on every member | None: backfill fetches it | |

A range that compaction has reduced to under a 32nd is fetched without being read. A damaged block costs its span. Backfill
meanwhile fetches the offsets that no quarantined store holds.

## Moving or copying

| Option | Why not, or why |
|---|---|
| Always copy | Half the speed on a disk with one queue |
| Hard links | Not every file system has them. A shared header cannot keep its compaction marks in one store and lose them in the other |
| **Rename once a majority holds the group; copy until then** | That is the condition under which the store was deleted before, so `group recover` loses nothing |

A rename is atomic, and nothing records the progress: after a crash, the gaps and the remaining files are compared again. A
segment is also copied if it loses records, is only partly needed, or holds references into the quarantined WAL. Under the same
condition its file is deleted right afterwards, so the repair needs the space of a few segments.

## Measurements

In simulated time, with 800 MB of random values in 4 groups, 2 MB/s of appends, and disks of 100 MiB/s with one queue:

| The node | Ready after | Fetched | Read from the leader's disk |
|---|---|---|---|
| Wiped, on a network without a limit | 9.8 s | 817 MB | 415 MB |
| Quarantined | 11 s | 3.6 MB | 9.8 MB |
| Quarantined, all segments with references | 20 s | 31 MB | 16 MB |

The WAL bypass was expected to close the distance to the wiped node. The two repairs took 19 and 27 s with it, so it stays off.

`bench/scenarios/catch-up/repair.yaml` with smaller preloads: emulated disks of 100 MiB/s and 5,000 appends/s. These are single runs
on an overloaded host, so only the bytes are reliable.

| Stored on the node | Reused | Fetched | In step after |
|---|---|---|---|
| 30 groups, delete policy, random values | 7.7 GB | 14 MB | 113 s |
| 4 compacted groups, random values | 969 MB | 16 MB | 30 s |
| 4 compacted groups, telemetry | 31 MB | 1.3 MB | 2.1 s |

In the second run, compaction read another 1.1 GB meanwhile: reused ranges start with clean point 0, like backfilled ones.

A run with 12 GB, mostly references after a burst, had a damaged sector in every retained WAL file. It was stopped for lack of
space on the host, after it had reused 3.5 GB in 190 s and read 5.7 GB: each damaged block restarted its segment. The blocks
before it are now kept. The first `MoveFile` replaced both header slots in one write, and its crash test lost the file to a torn one.

## What remains

- Every reused byte is read once. Trusting the files would take seconds, but their disk has just lost data, and the replica
  would count as a complete copy.
- A segment that is compacted further than every member's lacks records, and is fetched.
- Where a member has compacted further, the remaining records are compressed again, which takes longer than fetching them.
- The quarantined WAL is deleted after the last store, so referenced batches take their space twice until then.
- A full disk deletes the quarantine as before, unless its reuse has begun. Evicted producers and the catalog are always fetched.
