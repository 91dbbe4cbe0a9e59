# A restore exited with 0 while records were missing

**Found by.** A model that had not written the code, testing the operator's procedures.

**How it showed.** After `group recover` during a restore, 200 of 4,000 records remained. After a restart, the leader still lacked
two thirds.

**Cause.** The recovery's empty blocks counted as restored. The announced in-step set always includes the leader.

**Fix.** A group that is being restored cannot be recovered. The restore asks each voter for its gaps, and fails with the advice
to repeat it if no replica is complete.

**Cost.** One request per group.

**Tests.** `TestRestoreWaitsForALeaderWithAGap`, `TestRestoreFinishesWithoutADecommissionedNode`.
