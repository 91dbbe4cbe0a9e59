# One full disk stopped the rebalancing of idle groups in other racks

**Found by:** a model that had not written the code, testing the operator's tools. No release has the bug.

**Symptom:** With one full node in each group of an idle topic, nodes that were added in the other racks got no replica.

**Cause:** A group with any failed node gave up only the failed nodes' replicas, which the rack rule kept in their rack.

**Fix:** That holds only while failed nodes are a majority, or a voter is not in step. They [move first](bug-rebalancing-skips-less-loaded-full-disks.md) anyway.

**Cost and limits:** As in 0.3.0, a group whose full follower has missed an append moves none of its other replicas for balance.

**Test:** `TestFailedMinorityInStepDoesNotStopRebalancingInOtherRacks`.
