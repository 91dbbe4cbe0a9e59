# Cancelling a decommissioning brought back the drain of an ended rolling restart

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** A rolling restart failed, its drained node was decommissioned, and the restart was aborted. After
`node decommission --cancel` the node was drained.

**Cause:** `--abort` and `--resume` skipped leaving nodes, so `was_drained` stayed set.

**Fix:** Undraining a decommissioning node clears `was_drained`, and the rolling restart undrains such nodes too.

**Cost and limits:** One request per node of a step. An older metadata leader refuses that undrain, which is ignored.

**Test:** `TestEndedRollingRestartLeavesNoDrainBehindADecommission`.
