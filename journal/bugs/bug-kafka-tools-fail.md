# Four uses of Kafka's tools failed

**Found by.** Models that had not written the code, testing stock tools and connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| MirrorMaker could not create a topic with `leader.rack` or `key.lookup.enable` in Apache Kafka | Only `compaction.retain.bytes` was shown to it as read-only | All three own settings are | `TestOwnSettingIsReadOnlyForMirrorMaker` |
| The rollback file of a reassignment failed | It names the log directory, so the tool sends AlterReplicaLogDirs, which closed the connection | That request succeeds for the one directory, and changes nothing | `TestReplicaMayMoveOnlyToTheDescribedLogDirectory` |
| Every preferred election failed after the first node of an assignment was decommissioned | The election still named that node | It names the first one that remains | `TestPreferredLeaderIsTheFirstAssignedNodeThatRemains` |
| A quota change failed if it also removed `request_percentage` | Every unknown kind was refused | Removing one of Kafka's other kinds does nothing. A misspelt kind is still refused | `TestQuotaChangeMayRemoveAKindThatCannotBeSet` |

The manual's path for `audit-log` was not writable either. The package's unit now creates `/var/log/pacelog`, and the chart mounts a volume there. Neither systemd nor Kubernetes has run them.
