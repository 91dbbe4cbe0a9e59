# A segment stayed after its first write and its removal had failed

**Found by** reading the error paths, after one simulator seed had ended with an unused segment. That seed was not available, so it may have had another cause.

**Cause.** After a failed first write or sync, the store removes the new file. If that failed too, a written file was forgotten, and a synced one was marked obsolete without any deletion being scheduled.
It stayed until the log start moved or the node restarted.

**Fix.** Both are obsolete files, and any error of a store schedules a deletion.

**Test.** `TestNewSegmentIsDeletedLaterIfItsWriteAndItsRemovalFail`
