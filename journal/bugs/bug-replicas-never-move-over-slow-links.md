# Replicas never moved over slow links

**Found by:** a model that had not written the code, testing replication under network delay. Release 0.3.0 does not have it.

**Symptom:** With a round trip of 300 ms between all nodes, a decommission never ended, and a dead node's replicas were not rebuilt.

**Cause:** A leader adopts a placement only from a confirmed catalog. That takes two round trips, and [the check ended after 500 ms](bug-catalog-check-ends-early.md).

**Fix:** The fix of that check. On real processes the decommission then ends in 20 s. A confirmation that takes over 2 s needed [a second fix](bug-slow-metadata-link-keeps-node-unready.md).

**Test:** `TestReplicasMoveOverSlowLinks`.
