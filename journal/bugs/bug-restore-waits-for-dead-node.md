# A restore could not finish after a node died

**Found by.** A model that had not written the code, testing backups.

**How it showed.** The restore waited for the node, and its decommission for the restore.

**Cause.** Every initial voter had to create its replica.

**Fix.** A node that is being decommissioned gets one attempt, and the leader replaces it. If a group has lost a majority that
way, the error says to restore into a new cluster. Placing it anew was rejected: the old voters could return with the same replica
IDs.

**Tests.** `TestRestoreFinishesWithoutADecommissionedNode`.
