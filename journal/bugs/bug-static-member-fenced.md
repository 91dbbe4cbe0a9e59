# A change of coordinator fences a static member

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** A static member restarted during a rebalance, the coordinator moved before the assignment, and the member
exited with `FENCED_INSTANCE_ID`.

**Cause:** The member learned its new ID from JoinGroup, but the log had the old one until SyncGroup.

**Fix:** Before a join completes, the last stored generation is written again with the new IDs. The unfinished
generation cannot be stored, because it would load as stable without assignments.

**Cost:** Such a rebalance takes another commit and up to 100 ms. A group with static members keeps its stored
generation in memory during a rebalance.

**Test:** `TestStaticMemberRestartedInARebalanceSurvivesACoordinatorChange`.
