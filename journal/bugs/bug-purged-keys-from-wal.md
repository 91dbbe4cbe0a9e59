# Deleted keys returned from the WAL

## How it showed

A model that had not written the code, testing storage, read a deleted value without its tombstone just after a restart. If a segment was
missing too, the value stayed for good.

## Cause

The replay puts batches from before a compaction into memory. They were served until the next trim, and flushed where the store had a hole.

## Fix

Nothing older than a purge is served or stored unless it has survived that purge. These are the paths into a replica:

| Path | Why it holds |
|---|---|
| WAL replay | New: memory below the compaction point is not served before the store is open. `dropStaleBatches` then drops the batches below the purge point and, if the group has other members, below the replica's own progress |
| A rebuilt manifest | New: [the file's header names its replaced prefix](bug-purged-keys-from-replaced-range.md) |
| Retained WAL files | They are read only through reference blocks, which a pass replaces like any others |
| Backfill | Only members serve it, and a purge needs every member complete and compacted |
| Reused segments | They are filtered to a member's records, and compared by hash |
| Restore | It resets the purge point, and takes no block after a purge |
| Recovery | Salvage skips batches below the purge point; older copies are the subject of `group recover`'s own entry |

## Cost

The WAL no longer repairs a lost segment in the compacted part. That range is a gap, which a single replica cannot fill.

## Tests

`TestRestartedReplicaNeverServesAPurgedKey`, `TestWALDoesNotReplaceALostSegmentBelowThePurgePoint`. Both first passed without the fix: the
WAL was too small to hold the value, and then the lost segment held the tombstone too.
