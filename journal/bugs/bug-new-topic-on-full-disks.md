# A new topic was placed on full disks

**Found by:** a model that had not written the code, testing moves with full disks. 0.3.0 has the bug.

**Symptom:** With two of five disks full, 3 of a new topic's 12 groups refused appends with `disk_full`.

**Cause:** `placeGroups` and `refinePlacement` ignored `View.FailedNodes`.

**Fix:** A failed node is the last live choice for a new group's leader and followers, and refinement moves no replica to one.

**Cost:** A stopping node counts as failed. Like a stopped one, it gets its share of the new topic by later moves. Where the node count or
the rack rule leaves no alternative, a group still gets full disks.

**Test:** `TestNewGroupsUseFailedNodesLast`.
