# The index of keys keeps records that the log has lost or removed

**Found by** a model that had not written the code, testing retention.

**Symptom.** After `group recover --accept-loss` had given up a key's newest record, `get` answered 404 until a restart, and then the earlier value.
In a topic that never held more than 30,000 keys, an index with room for 100,000 filled up, and refused new keys for an hour.

**Cause.** An index only grew, and ended only with its term. The acceptance of a loss changes no term.

**Fix.** Each read reports how many offsets recoveries have given up, and an index is rebuilt if that changes. It drops the entries below the log start and the tombstones below the purge point,
once those have advanced by an eighth of its size, and returns their memory. An index that has omitted keys is complete again once retention has passed the last of them.

**Rejected.** Rebuilding a full index every minute: one that is too large for its limit would read its whole log that often.

**Cost.** At most eight visits of an entry for each removed offset.

**Test.** `TestLatestRecordIsTheEarlierOneAfterAnAcceptedLoss`, `TestKeysThatRetentionHasRemovedLeaveRoomInTheIndex` and `TestKeyOffsetsReleaseTheMemoryOfRemovedRecords`.
