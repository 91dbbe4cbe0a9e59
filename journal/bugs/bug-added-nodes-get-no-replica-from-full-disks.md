# Added nodes received no replica from full disks

**Found by:** a model that had not written the code, testing moves with full disks. 0.3.0 has the bug.

**Symptom:** Two of three disks filled in turn under appends. Three added nodes received no data replica, and all 12 groups kept refusing
appends. If both disks filled at once, 2 of 12 did.

**Cause:** Rebalancing required all voters to be in step, and a full follower that has missed an append never is. In idle groups it also
moved the healthy replica, and did not prefer groups with a full majority.

**Fix:** A group with failed nodes gives up only their replicas, in step or not, and groups with more of them move first. The imbalance
that a move requires is unchanged, so a rolling restart of a balanced cluster moves nothing.

**Cost:** Only as many replicas move as balancing by count allows. Decommissioning a full node moves the rest.
As before, a move away from a recently changed leader takes up to about a minute.

**Test:** `TestAddedNodesReceiveTheReplicasOfFailedNodes`. `TestStoppingNodesCauseNoMoveInABalancedCluster` covers restarts.
