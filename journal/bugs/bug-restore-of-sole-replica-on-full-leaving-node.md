# With one replica, a restore and the decommissioning of a full node waited for each other

**Found by:** a model that had not written the code, testing [the fix for more replicas](bug-restore-waits-for-full-leaving-node.md). Release 0.3.0 has it too.

**Symptom:** A disk fills during `backup restore --replicas 1`, and its node is decommissioned. Each repeated restore exits with 1 and `the disk of node 12 is full`,
and the group cannot move before it is restored. No record is lost: the restore finishes once space is freed.

**Cause:** The restore uploads only to a group's initial voters, and the new node can copy only what the sole voter holds.

**Fix:** If only leaving voters have refused, the restore uploads to the node that is to replace them, once that has a replica (`restoreReplacement` in `backup/restore.go`). The move then ends by itself.

**A wrong guess:** That a node takes an upload only as an initial voter. That holds only for creating the replica, so the server did not change.

**Cost:** None.

**Test:** The case `sole voter with a replacement` of `TestRestoreSkipsAFullVoterOnlyIfItIsLeaving`. On four real nodes with ext4 disks, the repeated restore and the decommissioning both ended with 0, and all records were read.
