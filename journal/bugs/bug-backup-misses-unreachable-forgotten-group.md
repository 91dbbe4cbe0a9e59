# A backup silently lacked a forgotten group whose holders were unreachable

**Found by:** a model that had not written the code, testing the operator's tools, as a limit of [an earlier fix](bug-backup-omits-forgotten-groups.md).

**Symptom:** After `metadata` was recovered from a node that had missed a topic, `backup create` exited with 0 while that topic's holders were down.

**Cause:** Only its holders know of a forgotten group, and the list from the reachable nodes was taken for complete.

**Fix:** If `metadata` was ever recovered, the command commits the backup, and then exits with 1 if a node that is not decommissioned was unreachable
before or after the last listing. The listing answers 503 instead of an empty list if a live node has not answered; no test covers that part.

**Cost and limits:** In such a cluster, every backup with a node down exits with 1, although it can be restored. Avoiding that takes a stored record of
the nodes that were checked since the recovery. A node whose own registration was forgotten is [another bug](bug-backup-misses-forgotten-node.md).

**Tests:** `TestBackupReportsAForgottenGroupWithUnreachableHolders`, `TestCreateReportsUnreachableNodesOnlyAfterAMetadataRecovery`.
