# A replica that was removed and added again gives up committed records

**Found by:** a model that had not written the code, testing recoveries. Commit 580378cf caused it.

**Symptom:** After an earlier recovery, a replica was removed and added again. As the sole survivor, it lost its tombstone, its base and both writes of a later election.
The plan named seven intact committed records between the two damaged ranges as lost, and gave them up.

**Cause, by reading:** `hasSuccessor` stays set although intact records continue the same term, so `mayStartSuccessor` resets the replica at the later lost election.

**Open:** There was no time for an attempt or a test.
