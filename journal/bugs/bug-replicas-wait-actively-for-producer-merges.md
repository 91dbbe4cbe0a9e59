# Replicas stayed active while they waited for a merge of evicted producers

**Found by** a model that had not written the code, checking whether [an overload of 20,000 partitions](bug-replicas-outside-memory-budgets.md) ends with its load.

**How it showed.** 30 s after the load had returned to 2,000 appends/s, 15,000 replicas of each node were active, against 200 before the overload.

**Cause.** A node runs four merges at a time, and refilled those slots only in a scan of the active replicas, which runs ten times a second at most. A replica that waited for a slot stayed active, which made the scans rarer.

**Fix.** Such stores wait in a queue, the end of a merge starts the next, and a waiting replica is idle (`storage/producerstore/merge.go`). At the same point, 700 to 1,100 replicas were active, in one run.

**Cost.** A backlog of merges now uses its four slots without pauses. They are still paced as compaction.

**Test.** `TestStoresThatWaitForAMergeSlotNeedNoTick`.
