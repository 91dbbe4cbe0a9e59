# An event that differs only in its timestamp is taken for a retry

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** franz-go 1.20 reused a cancelled record's sequence for the same value, seconds later. It was acknowledged
and never written.

**Cause:** Fingerprints omit timestamps, because sarama and KafkaJS take the time again when they encode a retry.

**Fix:** For franz-go before 1.22, fingerprints and comparisons with the log cover the timestamps. A retry may match
either hash, so a producer can be identified differently on each connection.

That client names itself only on its first connection to a node. A first attempt selected only flexible Produce requests
without ApiVersions, and missed that connection.

**Cost:** A custom client that sends Produce version 9 or later without ApiVersions must keep its timestamps in a retry.
For other clients, [a resend decides](bug-timestamps-of-unnamed-clients.md).

**Test:** `TestStableTimestampsDistinguishEqualValues`, `TestTimestampsAreIgnoredOnlyForSarama`.
