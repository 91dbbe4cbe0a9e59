# The status counted moves to a full disk that never start

**Found by:** a model that had not written the code, testing replica moves. No release has the bug.

**Symptom:** While a node with few replicas had a full disk, `cluster status` showed 4 groups as moving, although none had a learner.

**Cause:** The status includes the controller's next moves, but planned them from a view without `FailedNodes`.

**Fix:** The view takes them from the nodes' reports. It has no cost.

**Test:** `TestStatusCountsNoMoveToAFailedNode`.
