# APPEND restores an earlier cleanup policy

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** IncrementalAlterConfigs through a node without a link to the metadata leader brought the `delete` policy
back, which deleted records.

**Cause:** The node computed the new list from its own catalog.

**Fix:** The command carries the operation, and the leader evaluates it. For a leader of release 0.3.0, the node
evaluates it on a confirmed catalog.

**Test:** `TestListChangeAppliesToThePresentValue`, `TestOriginChecksACommandForALeaderWithoutTickets`.
