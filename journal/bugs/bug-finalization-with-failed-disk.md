# Finalization makes a node with a failed disk ignore its peers while it counts as alive

**Found by:** a model that had not written the code, testing upgrades.

**Symptom:** One disk was completely full, failed or frozen during `finalize-upgrade`. From then on `user create` and
`user revoke` failed on every node, even after that node was decommissioned. Groups that it led took no append for 20 s.

**Cause:** A node defers the frames of a peer with a higher cluster version until its identity file holds that version.
It still handled their heartbeats, so its peers waited for a node that never answered. Finalization did not check disks.

**Fix:** Finalization is refused while a member reports a disk problem. A disk can fail after that check, so a node that
has not stored the version within 3 s also ignores the heartbeats of those peers. Both sides then act as in a network
partition, and the node reports the problem. It reconnects once the write succeeds.

**Not tried:** Handling the frames before the write. Every writer would have to hold back the formats that the previous
release cannot read. Reserved space for the file would help only a full disk.

**Cost:** A disk that is only down to its reserve delays finalization too, because a heartbeat does not distinguish it
from one without a free byte. A disconnected node serves no client, and its peers show it as down, without the cause.

**Test:** `TestFinalizationIsRefusedWhileADiskIsFull` and `TestNodeThatCannotStoreTheClusterVersionCountsAsDown`.
