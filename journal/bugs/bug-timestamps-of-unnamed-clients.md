# An equal event of KafkaJS or a renamed franz-go is taken for a retry

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** Both clients gave a failed record's sequence to a later event with the same value, which was acknowledged
and not written.

**Cause:** [Timestamps were compared](bug-fingerprint-timestamps.md) only for one software name.

**Fix:** A renamed franz-go is recognized by its default client ID, `kgo`.

Two wider attempts wrote retries twice. Comparing timestamps for all flexible Produce versions failed in the audit, whose
own client takes the time for each attempt. Refusing a batch once, to see whether its resend repeats the timestamps,
[failed for KafkaJS and sarama](bug-retry-with-new-timestamps.md).

A later fix recognizes franz-go under any name, also after its fallback to ApiVersions version 0: its batches have leader
epoch -1 in a flexible Produce version. sarama and KafkaJS send 0. The audit's own client imitates those two, so it now sends 0 too.

**What remains:** The event is still dropped for KafkaJS, and for a renamed franz-go that is pinned below Produce version 9.
KafkaJS rewinds its sequence after every failed request, and takes the time when it encodes one. Its new event therefore has the
same bytes as its retry, on the same kind of connection, and no server can handle both. Writing both would duplicate records at ordinary
leader changes. Refusing both would block the producer for as long as it sends that value. Dropping leaves a record with the
same key, value and headers at the acknowledged offset, and one stored record for the one acknowledgement; only its timestamp is the failed send's.

**Cost:** If a producer is recognized only on some connections, its retry may read the stored batch. An unidentified client with
franz-go's encoding must repeat its timestamps, or its retry is written twice. A model that had not written the fix showed that with a raw client, and
knew of no stock one. The two clients send the same bytes, so the fix stays: it ends a loss for a stock client.

**Test:** `TestTimestampsAreStableOnlyForKnownClients`, `TestFranzGoWithItsOwnClientIDHasStableTimestamps`,
`TestStableTimestampsAreComparedWithABatchOfAnUnclassifiedConnection`. Expected failure:
`TestEqualEventWithoutStableTimestampsIsWritten`, `TestUnidentifiedClientWithFranzGoEncodingMayChangeItsTimestamps`.
