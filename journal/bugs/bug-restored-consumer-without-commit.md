# A restored consumer without a commit skipped records

**Found by.** A model that had not written the code, testing backups.

**How it showed.** A consumer that resets to the latest offset had joined, and had committed nothing for one partition. After
the restore it skipped that partition's first records. Restored consumer groups also listed their old members as `Stable`.

**Cause.** The position was only in the consumer's memory. A coordinator loaded the backup's members like those of a predecessor.

**Fix.** The backup has the members' subscriptions. A coordinator that loads members from before the restore's end replaces them,
in one batch, with an empty state and a fallback offset for each subscribed partition without a commit. That is an ordinary
record with offset 0 and commit time 0, which is served as the log start. A consumer group that stays stable for 10 minutes
without any commit loses them, or one that never commits would read the whole log at every start.

**Rejected.** The offset at the time of the join: no request carries the reset policy, and a consumer that resets to the earliest
offset would skip everything before it. Deriving the offset at each fetch: the first rebalance overwrites the subscriptions.

**Cost and limits.** Such a consumer also gets the retained records from before it joined. A backup cannot know a consumer that
joins after the offsets are captured, or one that assigns partitions itself and has not committed. A 0.3.0 coordinator writes no fallback offset.

**Tests.** `TestRestoredConsumerWithoutACommitSkipsNoRecord`, `internal/kafka/restored_groups_test.go`.
