# An equal event of KafkaJS or a renamed franz-go is taken for a retry

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** Both clients gave a failed record's sequence to a later event with the same value, which was acknowledged
and not written.

**Cause:** [Timestamps were compared](bug-fingerprint-timestamps.md) only for one software name.

**Fix:** By default, a batch that differs from one of the last five only in its timestamps is refused once. If the resend
repeats them, the client's timestamps are stable and the batch is written. If they change again, it is a retry. That
test misjudges old franz-go and sarama, which are recognized by name or by their default timeout.

Two attempts wrote retries twice. Comparing timestamps for all flexible Produce versions failed in the audit, whose own
client takes the time for each attempt. Testing sarama 1.45 failed because it does so only after a lost response.

**What remains:** If KafkaJS or sarama assigns the timestamps, an equal event and a retry are the same bytes, so no
server can tell them apart.

**Cost:** An unknown client's retry reads the stored batch, and needs a second attempt on the same connection if its
timestamps changed. A client that changes them only for some attempts is written twice, unless it is recognized as sarama.

**Test:** `TestResendShowsWhetherTimestampsAreStable`, `TestTimestampsAreIgnoredOnlyForSarama`,
`TestStableTimestampsAreComparedWithABatchOfAnUnclassifiedConnection`. Expected failure:
`TestEqualEventWithoutStableTimestampsIsWritten`.
