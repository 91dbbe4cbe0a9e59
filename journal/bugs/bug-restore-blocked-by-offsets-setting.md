# A setting of the offsets topic blocked a restore to one node

**Found by.** A model that had not written the code, by reading it.

**How it showed.** `min.insync.replicas=2` exceeds the majority of one replica.

**Cause.** `--set` skipped `__consumer_offsets`.

**Fix.** That one setting now applies to it too.

**Tests.** `TestRestoreCanLowerTheMinimumOfTheOffsetsTopic`.
