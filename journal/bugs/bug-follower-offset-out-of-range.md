# A follower never reports an offset as out of range

**Found by:** a model that had not written the code, testing consumers with `client.rack`.

**Symptom:** Consumers skipped a recreated topic's first records, and hung after retention had passed their offset.

**Cause:** A follower waited without limit for an offset beyond its log, and gave a retriable error below its log start.

**Fix:** An offset below the log start is out of range on any replica. One beyond the log is sent to the leader after at
most 100 ms. `OFFSET_OUT_OF_RANGE`, which Apache Kafka answers there, would make KafkaJS reset a valid offset.

**Cost:** A consumer that is slightly ahead of its follower may make one more trip to the leader.

**Test:** `TestFollowerRefusesOffsetsOutsideItsLog`.
