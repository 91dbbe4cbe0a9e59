# Restored tombstones displaced live keys

**Found by.** A model that had not written the code, reading the fixes for backups.

**How it showed.** A `compact,delete` topic deleted live keys after a restore, at a size at which its source would have kept them.

**Cause.** An incremental backup can hold tombstones that the source has purged. They stay for `delete.retention.ms` after a restore,
and counted toward `retention.bytes`.

**Fix.** Until a restored group's first purge, only the records above its purge candidate count.

**Rejected.** Purging at once up to the source's purge point: a consumer may have read a deleted value before the restored replicas were compacted.

**Cost.** Until that purge, the group can exceed `retention.bytes` by the size of its compacted part, even if that holds no tombstone.

**Test.** `TestRestoredTombstonesDisplaceNoLiveKey`.
