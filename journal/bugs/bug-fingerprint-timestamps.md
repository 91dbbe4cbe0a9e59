# An event that differs only in its timestamp is taken for a retry

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** franz-go 1.20 reused a cancelled record's sequence for the same value, seconds later. It was acknowledged
and never written.

**Cause:** Fingerprints omit timestamps, because sarama and KafkaJS take the time again when they encode a retry.

**Fix:** For franz-go before 1.22, fingerprints and comparisons with the log cover the timestamps. A retry may match
either hash, so a producer can be identified differently on each connection.

That client names itself only on its first connection to a node. A first attempt selected only flexible Produce requests
without ApiVersions, and missed that connection.

**Cost:** The client must be recognized, by its software name or its default client ID.
[Other clients' timestamps are ignored](bug-timestamps-of-unnamed-clients.md), except Java's and librdkafka's.

**Test:** `TestStableTimestampsDistinguishEqualValues`, `TestTimestampsAreStableOnlyForKnownClients`.
