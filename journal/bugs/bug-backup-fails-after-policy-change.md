# Every backup failed after a change from compact to delete

**Found by.** A model that had not written the code, testing backups.

**How it showed.** With a rebuilt replica as the leader, `create` always reported that compaction overtook it.

**Cause.** Backfilled blocks have no clean point until the replica compacts, so each seemed to predate the purge.

**Fix.** A purge commits only once all members are compacted through it, so stored blocks are clean through the purge point.

**Tests.** `TestBackfilledBlocksAreCleanThroughThePurgePoint`.
