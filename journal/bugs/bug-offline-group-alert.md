# No critical alert fired when all replicas were down

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** Appends failed for minutes without one.

**Cause:** Only a running replica reported that it had no leader.

**Fix:** Every node exports `pacelog_cluster_groups_leaderless`, for `PacelogGroupsOffline`. `PacelogClusterDown` covers
the loss of all nodes.

**Cost and limits:** A lost majority fires two alerts.

**Test:** `TestLeaderlessGroupsAreCountedWithoutALocalReplica`, `alerts_test.yml`.
