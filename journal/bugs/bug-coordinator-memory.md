# A new coordinator exceeds the memory limit

**Found by:** a model that had not written the code, testing memory limits.

**Symptom:** With 1,800 groups whose offsets had 4,096 bytes of metadata, restarts moved the shards to one node, whose
RSS passed 800 MiB under a limit of 512.

**Cause:** Commits are refused when memory is short, but a load cannot be, and 16 shards may hold 1 GiB.

**Fix:** Metadata above 64 bytes stays in the log, and OffsetFetch reads it from there. So do a loaded group's subscriptions if they
average over 1 KiB: the first JoinGroup reads them, and DescribeGroups and OffsetDelete read them without keeping them.

Assignments count toward that average, and stay in the log too, except for their partition lists. The dashboard reads those of a whole shard at
once, and a read of the log for each consumer group could exceed its timeout. A SyncGroup of a stable group reads the assignments. If that read fails, it gets
`REBALANCE_IN_PROGRESS`, and the member joins again.

**Cost:** Those requests read the log, one read of subscriptions and assignments per shard at a time.

**Tests:** `TestLargeOffsetMetadataStaysInTheLog`, `TestLoadedMembersFitTheMemoryLimit`, `TestLargeSubscriptionsSurviveCoordinatorChanges`,
`TestLoadedAssignmentsFitTheMemoryLimit`, `TestLargeAssignmentsSurviveCoordinatorChanges`.

**Open:** `TestLoadedOffsetsFitTheMemoryLimit` is an expected failure for the rest: offsets and assigned partitions stay in memory, and so do
the subscriptions and assignments of a group that has joined or synced since the load. Refusing the load would
stop every group of the shard, and a lower limit would break the documented one. Paging whole groups in from the log was not tried.
