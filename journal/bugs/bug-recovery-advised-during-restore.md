# `group recover` was advised for a group that is being restored

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** After an interrupted restore, `node decommission` advised `group recover`, which refuses such a group. With one replica, so did `cluster status`.

**Cause:** Until its upload ends, a restored group has no leader, or a gap that no replica can fill. Both were taken for a loss.

**Fix:** For such groups the decommissioning advises repeating the restore. The status, which already does, omits the node's report of the gap.

**Limits:** A node reports only its first group with a gap, so a restored group can hide another until its upload ends. The node's own list of problems keeps the advice.

**Tests:** `TestDecommissionAdvisesNoRecoveryDuringARestore`, `TestStatusAdvisesNoRecoveryDuringARestore`.
