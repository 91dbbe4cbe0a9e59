# A restored copy led alone a group that had grown since

**Found by.** A model that had not written the code, testing replication.

**How it showed.** The topic had one replica when the directory was copied, and three later. The copy acknowledged offset 10
again.

**Cause.** A copy waited for the other voters of its own membership, and there were none.

**Fix.** It waits until its metadata replica is confirmed, which for a sole metadata voter takes the learners. A copy from a
cluster of one node knows nobody to ask.

**Cost.** After a move, groups with one replica wait for the metadata voters.

**Tests.** `TestCopyOfASoleVoterWaitsForTheCluster`.
