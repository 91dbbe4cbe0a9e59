# With one replica, a restore and the decommissioning of a full node wait for each other (open)

**Found by:** a model that had not written the code, testing [the fix for more replicas](bug-restore-waits-for-full-leaving-node.md). Release 0.3.0 has it too.

**Symptom:** A disk fills during `backup restore --replicas 1`, and its node is decommissioned. Each repeated restore exits with 1 and `the disk of node 12 is full`,
and the group cannot move before it is restored. No record is lost: the restore finishes once space is freed.

**Cause:** The restore uploads only to a group's initial voters, and the new node can copy only what the sole voter holds.

**Fix:** None was attempted. It needs an upload to a replica that is not an initial voter, or a new placement of a partly restored group. Neither is a small change.

**Test:** The case `sole voter with a replacement` of `TestRestoreSkipsAFullVoterOnlyIfItIsLeaving` is an expected failure.
