# Added nodes relieved no full disk after another topic was created

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** With two of five disks full, a second topic was created and three nodes were added. The full nodes gave up no replica, and 7 of the first
topic's 20 groups kept refusing appends.

**Cause:** New groups avoid failed nodes, so the others had more replicas. Rebalancing took from those first, until every added node had more than a full one.

**Fix:** Failed nodes are the first sources. The imbalance that a move requires is unchanged.

**Cost:** A node that stops during a rebalancing can give up replicas that it gets back later. Still only as many move as balancing by count allows.

**Test:** `TestFailedNodesGiveUpReplicasBeforeMoreLoadedOnes`.
