# Fallback offsets were omitted when the coordinator had no room

**Found by.** A model that had not written the code, reading the fixes for backups.

**How it showed.** A restored consumer group at a memory limit got [fallback offsets](bug-restored-consumer-without-commit.md) for only some
partitions. A consumer could skip the records of the others.

**Cause.** Each offset that did not fit was dropped, together with the subscriptions from which it could be derived.

**Fix.** If they do not all fit beside the members, the group gets one wildcard offset, for partition -1 of the offsets topic. A fetch that
names a restored partition without a commit then returns its log start.

**Rejected.** Ignoring the limits: a subscription of a few bytes can expand to megabytes of offsets.

**Cost.** The wildcard also covers restored topics that the group subscribes to later, and offsets that are deleted. A coordinator of an earlier release ignores it.

**Test.** `TestRestoredGroupWithoutRoomForFallbackOffsetsStartsAtTheLogStart`.
