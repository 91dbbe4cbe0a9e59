# A backup silently lacked a group whose holder's registration was forgotten

**Status:** fixed while a reachable node has ever been connected to the holder. Otherwise open, and no fix is possible.

**Found by:** a model that had not written the code, testing the operator's tools, as a limit of [an earlier fix](bug-backup-misses-unreachable-forgotten-group.md).

**Symptom:** Node 4 joined and got a topic while node 1 was down. After `metadata` was recovered from node 1, and nodes 2 and 3 had returned
with their data, `backup create` exited with 0 while node 4 was down.

**Cause:** The check for unreachable holders looked only at the nodes of the recovered catalog.

**Fix:** Each node's WAL keeps every peer that it has accepted, and its report lists those that are down. If `metadata` was ever recovered, the
command reads the reports of all live nodes, and counts each such peer that the catalog lacks as an unreachable holder. No format changes.

**Cost:** Four more requests per node in such a cluster. If the unregistered node is lost, every backup exits with 1, although it can be restored,
until a node with that ID has started on an empty data directory; it can then be decommissioned. Reports of release 0.3.0 list no peers.

**Open:** If all nodes that knew the holder have lost their disks, the reachable files are byte for byte those of a history in which it never joined.
That history has a complete backup and must exit with 0, so no rule is right for both. Back up again when the holder returns.

**It returned in 0.5.0,** which deleted the check when it began to fence the nodes that miss a recovery. The check is back. Nodes 2 and 3 of the symptom now
restart with an empty WAL, so a report also lists the peers that the node's fenced WALs name, until an operator deletes those directories.

**Tests:** `TestBackupReportsAForgottenNodeThatAPeerKnows`, `TestCreateReportsUnregisteredPeersOnlyAfterAMetadataRecovery`.
`TestHolderThatARecoveryForgotIsFenced` shows the open case.
