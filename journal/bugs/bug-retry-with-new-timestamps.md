# A retry with new timestamps is written twice

**Found by:** a model that had not written the code, testing the fixes for Kafka clients. No release had it.

**Symptom:** After a leader transfer, KafkaJS stored acknowledged records twice. So did sarama 1.45.2 with its own
`ClientID` and `Producer.Timeout`, after one lost response.

**Cause:** Both take the time again for a retry. [Another fix](bug-timestamps-of-unnamed-clients.md) refused such a
batch once, to see whether its resend repeats the timestamps. sarama's does, so it seemed new. KafkaJS gave the refused
sequence to its next send, and a new one to the retry.

**Fix:** That refusal is gone, as are the guesses from a request's version and timeout. Timestamps are compared only for
Java, librdkafka, franz-go before 1.22, and an unidentified library with franz-go's default client ID or encoding. For any other
client, equal keys, values and headers at a used sequence are a retry, as in 0.3.0.

A first version also trusted that client ID after an ApiVersions request without a name. franz-go sends one after two
connection resets, so the audit's own batches were written twice during a partition.

**Cost:** Part of the other fix is undone. An application that builds its own batches, and sends them through franz-go
before 1.22 or a renamed one, must repeat their timestamps.

**Test:** `TestKafkaJSRetryAfterATransferIsWrittenOnce`, `TestTimestampsAreStableOnlyForKnownClients`.
