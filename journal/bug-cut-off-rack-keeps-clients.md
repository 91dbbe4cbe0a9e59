# A cut-off rack passes the health check and keeps its clients

**Found by:** two models that had not written the code, testing Kafka clients and deployments.

**Symptom:** Nodes without a usable leader listed only their own rack and answered `HEALTH`, so consumers never found
the new leaders.

**Cause:** A node counted as isolated only with fewer than half of the nodes, with no leader of any group, and after it
had seen a peer fail. Exactly half, a topic with one replica, or a start during the partition each defeated that.

**Fix:** A node is isolated if it reaches at most half of the nodes and knows no leader of a replicated group. A
starting node has 3 s to connect.

**Cost:** A cut-off rack's topics with one replica are unavailable through Kafka meanwhile.

**Test:** `TestCutOffRackIsIsolated`.

**Limit:** A cut-off minority that holds the majority of some group must serve it, and so still keeps its clients.
Listing the lost nodes for as long as that lasts was written and dropped: if they are really dead, requests that go to
every broker would wait for them.
