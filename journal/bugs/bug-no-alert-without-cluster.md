# No alert fires when the running nodes have no cluster

**Found by:** a model that had not written the code, testing alerts with Prometheus.

**Symptom:** After a power loss all nodes started on empty mount points. Every append failed, and no alert was pending.
A single node that never joined raised none either.

**Cause:** A node without a cluster is responsive, knows no group that could lack a leader, and reported no problem.

**Fix:** `PacelogClusterDown` does not count a node that is unready and has no replica. A node that has no cluster 30 s
after its start reports a problem, which raises `PacelogNodeProblem`.

**Cost:** Both alerts also fire for new nodes that are scraped and wait that long for `cluster init`.

**Test:** `TestNodeThatNeverJoinsReportsAProblem`, and "PacelogClusterDown when no running node has a cluster" in
`deploy/prometheus/alerts_test.yml`.
