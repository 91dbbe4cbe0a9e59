# A passing misread after a power loss deleted a synced segment

**Found by** the simulator, when a model's change to the tick's timing gave seed 92 another schedule.

**How it showed.** A node lost power just after a segment's first sync, and opened its store while reads returned wrong bytes. That fault changes no stored byte, yet the records were gone afterwards, and no longer on a majority.

**Cause.** A new file had an empty header in its first slot, and zeros in its second. The first sync announces its blocks in the second, and confirms them in the first without a sync.
After the power loss the first slot was empty again. With the second unreadable, the file looked as if it had never been synced, and the start deleted it.

**Wrong guess.** That a skipped file's retained WAL files were deleted. The deferred flush already waits for those.

**Fix.** A new file has the empty header in both slots, and a start deletes it only if it has read both. Otherwise it keeps the file, reads it again while there is a gap, and deletes it once the replica is in step.

**Cost.** No further write, and earlier releases read such a file as before. The unsynced files that an earlier release has left are deleted once the replica is in step, instead of at the start.

**Confirmation.** The fix changes that seed's schedule, so another model enabled it only from the failing start on. The trace was then the same up to the violation.
The start kept `0000000006.seg`, which it had deleted before, and the next one read its offsets 184 to 204. The log had named another file, whose misread passed.

**Regression.** The marker passed a kept file. If that really had no sync, the start after a power loss reported damage. The file now holds the marker back until it is deleted.

**Tests.** `TestPassingFaultOfOneSlotDestroysNoSegment`, `TestUnsyncedSegmentWithAnUnreadSlotCountsAsNoDamage`
