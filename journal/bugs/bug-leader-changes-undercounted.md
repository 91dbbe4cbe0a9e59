# The leadership alert missed the first changes of each reason

**Found by** a model that had not written the code, testing the alerts.

**Symptom.** `increase(pacelog_leader_changes_total[15m])` was too low after restarts, which could hide `PacelogLeadershipUnstable`.

**Cause.** A reason's series appeared with its first elections, and `increase` ignores the first sample of a series.

**Fix.** Every reason is exported from the start. Of the other labelled counters in alerts, `pacelog_catchup_received_bytes_total` already was, and
`PacelogRecordsDropped` handles a new series in its expression.

**Cost.** 16 series per node. As with any counter, Prometheus misses a restart after which the first sample is not below the last one before it.

**Test.** `TestMetricsAreAggregatedAndDocumented`.
