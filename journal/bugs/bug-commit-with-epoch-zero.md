# A commit with leader epoch 0 rewinds a Java consumer

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** After kafka-go had committed offset 7, a Java consumer of the group started at 0.

**Cause:** kafka-go always commits epoch 0. Terms start at 1, so OffsetForLeaderEpoch said that epoch 0 ended at offset
0, which the consumer took for a truncation.

**Fix:** Epoch 0 ends at the log end. The commit is stored as it was sent.

**Cost:** None.

**Test:** `TestLeaderEpochZeroEndsAtTheLogEnd`.
