# A participant of a recovery wrote a named retry twice

**Found by** a model reviewing changed tests, which could neither reproduce nor exclude it. It was reproduced in the model of growths and recoveries, not on real processes.

**Symptom.** A recovery of `metadata` forgets a growth, and a named producer's append is stored in its earlier partition. The retry reaches a participant that still has the old catalog, and knows no leader of that partition.
If the leader of the key's other partition has the old catalog too, it stores the append again.

**Cause.** Such a sender uses its [cached bound](bug-cached-bound-outlives-forgotten-growth.md), and relies on the leader to notice the recovery. An absent node is fenced, but a participant is not.

**Fix.** A participant knows more than an absent node: it has prepared the recovery. It uses no cached bound while its catalog is older than its lineage, or while it has prepared a recovery and follows no metadata leader.

**Cost.** A failed recovery stays prepared. During later outages of the metadata group, that node's named appends by key to a grown topic need the previous partitions too.

**The leader's side.** That first fix missed an append that had passed the sender's check before the recovery, and then waited for a leader that kept the old catalog until after the retry. The model stored it twice.
A leader in the same state now refuses an append whose bound is from its own catalog's generation, and the sender repeats it. Waiting for the lineage alone would miss a participant that is cut off between its preparation and the commit.
Those appends therefore pause during a recovery. After a failed one, they also pause at its participants during later outages of the metadata group, until a recovery succeeds.

**Tests.** `TestAppendThatWaitsForALeaderWithTheOldCatalogIsWrittenOnce`, `TestParticipantsWithTheOldCatalogWriteARetryOnce`, `TestFailedMetadataRecoveryFencesNoNode`.
