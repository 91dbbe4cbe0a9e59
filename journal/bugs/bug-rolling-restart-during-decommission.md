# A rolling restart could not end during a decommissioning

**Found by:** a model that had not written the code, testing membership changes.

**Symptom:** Both `--resume` and `--abort` failed, and left a drain and maintenance.

**Cause:** They drained or undrained the whole rack, which is refused if one node is decommissioning.

**Fix:** Each step reads the nodes again, and skips and names those that are leaving.

**Test:** `TestRollingRestartEndsDuringADecommission`.
