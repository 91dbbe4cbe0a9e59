# A compaction that hung in a write kept its slot

**Found by** a model that had not written the code, testing [the fix for hung reads](bug-hung-compaction-read.md).

**How it showed.** One write of a pass did not return. The pass held one of the node's two slots until a restart, so two such writes stopped all compaction.

**Cause.** A pass could be abandoned only while it read a segment, since at any other time it might still change the store.

**Fix.** The writes and the sync of its temporary output change nothing that a successor uses, so they now release the step's lock like a read. The pass is abandoned there, and the replica starts another.
A step that hangs anywhere else, as in a rename or a key file, is *parked* (`node/compactor/hung_step.go`): it gives up the slot, keeps its replica, and continues if the step returns.

**Rejected.** Ending a parked pass once its step returns. On a disk that is merely slow, no pass would finish.

**Cost.** A parked pass keeps its memory, a sixteenth of `memory-limit`, so at most two are parked, besides four abandoned ones. Its own replica is not compacted meanwhile, and the node reports a disk failure.

**Tests.** `TestCompactionThatHangsInAWriteReleasesItsSlot`, `TestJobAbandonedAtEveryOutputWriteLeavesTheStoreToItsSuccessor`.
