# A secondary data directory that returned to its last second went unnoticed

**Found by** a model that had not written the code, testing disks. The project's own documents admitted it.

**How it showed.** A sole voter lost the last 0.3 to 0.8 s of its secondary 14 times. The node noticed no rollback, and 26 of 56 partitions had a gap.

**Cause.** The primary witnessed a secondary's position only once a second. A sync in between released the WAL's batches or replaced a compaction's inputs, and nothing showed that it had happened.

**Fix.** Every sync on a secondary now ends by advancing its position and the witness (`spanfs/sync_confirmation.go`, `confirmSync` in `node/datadir/positions.go`).
Any state from before a sync that has returned is therefore contradicted, and the node quarantines its data as for an older rollback. Concurrent syncs share the two renames.

**A wrong guess.** The exact check had been rejected because it seemed to save no record. It does: an unnoticed gap left the WAL running, which overwrote the only copy within seconds under load. A quarantined WAL keeps it for `group recover`.

| Rejected option | Why |
|---|---|
| Keep the WAL's batches until the next probe | It covers no compaction output, no file of producers and no deletion |
| Put the witness into the WAL | A manifest or a deletion on the primary does not wait for the WAL |

**Cost.** Only with several data directories: a sync, or a batch of up to 32, takes two more directory syncs, one of them on the WAL's disk. A stall of the primary now also stalls the secondaries' syncs.
After such a rollback, all the node's partitions with one replica need `group recover`, not only those with a gap. The simulated disk now charges concurrent syncs as the longest of them.

**Tests.** `TestSecondaryThatReturnsToBeforeItsLastSyncIsNoticed`, `TestSecondaryThatLosesOneOfSeveralConcurrentSyncsIsNoticed`.
