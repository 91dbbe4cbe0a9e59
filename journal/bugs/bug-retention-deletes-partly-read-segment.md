# Retention deleted records that only an unread header slot listed

**Found by:** models that had not written the code, testing trims.

**Symptom:** A start could read only the older header slot of a segment. A trim or a deletion then removed the file, with the newest records of a sole replica.
The first fix made trims skip such files, so a torn slot, which is common after a power loss, kept a disk full.

**Cause:** The store cannot tell a torn slot from one that it has misread. Only the replica knows whether records are missing.

**Fix:** One rule in `retireIfUnused`, which retention, trims and compaction all pass. A file with an unread slot stays while the replica has a later gap that no other replica in step can supply.
Its expired extents leave the coverage as usual, and `ReloadFile` keeps trying its header. The node passes the end of that gap with `SetUnsuppliedEnd`.

| Rejected | Why |
|---|---|
| Keep every such file | Expired files stayed, and a simulation of full disks no longer ended |
| Keep it during any gap | A follower that is behind needs that space to fill the gap |
| Read the header again before the deletion | The fault may still last |

**Cost:** A replica with a gap that nobody can fill keeps such files until the slot is readable or rewritten by the scrubber, the gap expires, or the partition is recovered.

**Tests:** `TestRetentionKeepsAFileWithAnUnreadHeaderSlot`, `TestExpiredFileWithAnUnreadHeaderSlotIsDeletedOnceNothingDependsOnIt`, `TestShorterRetentionFreesAPartOfASegmentWithATornHeaderSlot`.
