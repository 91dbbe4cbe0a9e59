# An uncommitted group count crashed the donor of a recovery

**Found by:** a model that had not written the code, reading it. No release has it.

**Symptom:** A node panicked when `group recover` asked for its producer state while its log had an uncommitted group count, and the
recovery failed. That takes a topic that grew as its group lost the majority, and a source with a damaged WAL.

**Cause:** The donor applies such entries to a copy of its state that has no consensus. Since [an earlier fix](bug-new-generation-moves-sequence-bound.md),
applying a count asked the consensus for its role.

**Fix:** Applying a count no longer depends on the role.

**Test:** `TestSharedStateIncludesAnUncommittedGroupCount`.
