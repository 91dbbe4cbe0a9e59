# Compaction postponed retention by age

**Found by.** A model that had not written the code, as a lead from reading.

**How it showed.** On a `compact,delete` topic, records outlived a `retention.ms` of one minute by up to ten.

**Cause.** A block has the append time of its newest record, and a pass merged the blocks of each ten minutes.

**Fix.** Under the `delete` policy, that interval is at most 1/64 of `retention.ms`, and at least a second.

**Cost.** Sparse topics with a short retention keep smaller blocks. Blocks that were merged before `retention.ms` was lowered stay merged.

**Test.** `TestCompactionDoesNotPostponeRetentionByAge`.
