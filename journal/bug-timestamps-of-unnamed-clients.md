# An equal event of KafkaJS or a renamed franz-go is taken for a retry

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** Both clients gave a failed record's sequence to a later event with the same value, which was acknowledged
and not written.

**Cause:** [Timestamps were compared](bug-fingerprint-timestamps.md) only for one software name.

**Fix:** A renamed franz-go is recognized by its default client ID, `kgo`.

Two wider attempts wrote retries twice. Comparing timestamps for all flexible Produce versions failed in the audit, whose
own client takes the time for each attempt. Refusing a batch once, to see whether its resend repeats the timestamps,
[failed for KafkaJS and sarama](bug-retry-with-new-timestamps.md).

**What remains:** The event is still dropped for KafkaJS, and for franz-go before 1.22 with its own client ID on a
connection where it does not name itself `kgo`, or with any client ID after its fallback to ApiVersions version 0.
Such an event has the same bytes as the retry of a client that takes the
time again, so a server must either drop the one or write the other twice. Retries are far more common.

**Cost:** If a producer is recognized only on some connections, its retry may read the stored batch.

**Test:** `TestTimestampsAreStableOnlyForKnownClients`,
`TestStableTimestampsAreComparedWithABatchOfAnUnclassifiedConnection`. Expected failure:
`TestEqualEventWithoutStableTimestampsIsWritten`.
