# A leader that had not compacted yet deleted live keys by size

**Found by.** Models that had not written the code, testing the core and backups.

**How it showed.** A replica of a `compact,delete` topic returned from an outage, became leader, and deleted live keys although the compacted
log was below `retention.bytes`. So did the restore of an incremental backup of a topic that had changed from `compact` to `delete`.

**Cause.** Retention measured the leader's own store, which still held records that the committed compaction point had removed.

**Fix.** Until the store has reached the committed target, only its bytes from the compaction point on count. Those are the same on every
replica. While such a store is above the limit, the leader commits no further target, or `max.compaction.lag.ms` could keep it behind for good.

Suspending retention by size altogether was rejected: a replica with a permanent gap, or under the `delete` policy, never reaches the target.

**Cost.** After a change from `compact` to `delete`, a leader that was rebuilt or restored since keeps everything below the last compaction
point until `retention.bytes` of records follow it. `retention.ms` and DeleteRecords still apply.

**Tests.** `TestUncompactedLeaderDeletesNoLiveKeyBySize`, `TestErasureDoesNotPostponeRetentionBySize`.
