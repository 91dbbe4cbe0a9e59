# A replica that was removed and added again gives up committed records

**Found by:** a model that had not written the code, testing recoveries. Commit 580378cf caused it.

**Symptom:** After an earlier recovery, a replica was removed and added again. As the sole survivor, it lost its tombstone, its base and both writes of a later election.
The plan named seven intact committed records between the two damaged ranges as lost, and gave them up.

**Cause:** A store that no base names shows that a successor exists, but not which lost write held its base. The salvage therefore calls `NoteSuccessor` at each
damaged range, and `mayStartSuccessor` takes the lost election for the start of an independent recovery.

**Failed attempt:** `NoteSuccessor` cleared `hasSuccessor` once the salvaged membership named a later replica on the same node, which puts the lost base before that entry.
This kept the records in the model and on real processes. But that replica can have a successor too. In the model, a replica that was added again and then rebuilt by an
independent recovery put an abandoned record at an acknowledged offset. That is worse than a loss that the plan names, so the change was undone.

**Open:** Store IDs are random, so a store's name does not show which successor owns it. A batch of the salvaged log's last term in that store would link the two,
if the segments hold one. That was not tried: the salvage ends before any store is opened.

**Tests:** `TestReaddedReplicaWithoutABaseKeepsItsRecordsBeforeALostElection` is an expected failure.
`TestSalvageOfAReaddedReplicaKeepsNoRecordOfAnAbandonedRecovery` passes, and fails with the attempt.
