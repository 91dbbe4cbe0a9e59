# A backfill of many groups overshot a small disk's reserve

**Found by** a model that had not written the code, testing full disks.

**Symptom.** On a disk of 800 MB and a fast link, the snapshot backfill of 12 groups left no free space, and compaction then failed for good. A disk of 2.4 GB kept 5 MiB.

**Cause.** Backfill compared its limit with a measurement that is up to 250 ms old, and ignored its requests in flight. A backfill of entries did the same.

**Fix.** The bytes that are requested, received, or written since the measurement began count as used, twice, because a segment preallocates up to its size.

**Failed attempt.** Counting every write of the backfill class included the reuse of quarantined segments, which deletes as much as it copies.
On a nearly full disk, half of a replica was then fetched instead (`TestRepairFetchesOnlyWhatIsMissing`).

**Cost.** Close to the limit, a backfill takes half of the remaining space per measurement.
The last request can still pass the limit by its own size.

**Test.** `TestBackfillOfManyGroupsKeepsHalfOfTheReserve`. Without the fix, 491 bytes of a reserve of 2.4 MB remained.
