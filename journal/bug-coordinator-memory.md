# A new coordinator exceeds the memory limit

**Found by:** a model that had not written the code, testing memory limits.

**Symptom:** With 1,800 groups whose offsets had 4,096 bytes of metadata, restarts moved the shards to one node, whose
RSS passed 800 MiB under a limit of 512.

**Cause:** Commits are refused when memory is short, but a load cannot be, and 16 shards may hold 1 GiB.

**Fix:** Metadata above 64 bytes stays in the log, and OffsetFetch reads it from there. Offsets and members are still
held in memory, so a node that leads most shards while they are full of those can exceed a small limit.

**Cost:** OffsetFetch reads the log for such offsets.

**Test:** `TestLargeOffsetMetadataStaysInTheLog`.

**Open:** `TestLoadedMembersFitTheMemoryLimit` is an expected failure for the rest. Refusing the load would stop every
group of the shard, and a lower limit would break the documented one. Paging whole groups in from the log was not tried.
