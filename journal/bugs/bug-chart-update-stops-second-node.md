# `helm upgrade` could stop a second node

**Found by:** a model that had not written the code, reading the chart beside Kubernetes' source.

**Symptom:** None observed; the chart has never run. Kubernetes' issue 96218 shows the behaviour.

**Cause:** With `podManagementPolicy: Parallel`, a rolling update waits only for the pods with higher ordinals, and no update consults the disruption budget.

**Fix:** The update strategy is `OnDelete`. `cluster rolling-restart` or evictions replace the pods, and both wait for the other nodes.

**Rejected:** `OrderedReady` never starts a second pod, because the first is not ready without a majority; the field is also immutable. `maxUnavailable` needs a feature
gate on the supported versions. A `preStop` hook can delay a stop only for the grace period.

**Cost:** An upgrade takes a second command. The change was checked with `helm template` only.

**Test:** `TestChartLeavesTheRestartOfNodesToTheOperator`.
