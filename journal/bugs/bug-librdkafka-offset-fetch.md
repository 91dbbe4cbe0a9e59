# librdkafka stops after OffsetFetch reaches a former coordinator

**Found by:** the project's failover tests with real clients.

**Symptom:** The consumer reported "Failed to fetch committed offsets" and never started its partitions.

**Cause:** After `NOT_COORDINATOR`, librdkafka looks up the new coordinator but does not repeat the request. It does
repeat one in which a partition has `UNSTABLE_OFFSET_COMMIT`.

**Fix:** librdkafka gets both: `NOT_COORDINATOR` for the group, and `UNSTABLE_OFFSET_COMMIT` for each partition.

**Cost:** One more response depends on the library.

**Test:** `TestFormerCoordinatorMakesLibrdkafkaRepeatOffsetFetch`.
