# Metadata delays its connection's appends (open)

**Found by:** the model that wrote the code, which listed it in this journal.

**Symptom:** They wait up to 2 s when the leaders are alive but cannot confirm the topic.

**Cause:** Kafka answers in order, and an unconfirmed topic ID could be that of a deleted topic.

**Fix:** None. A shorter timeout would never confirm a topic over a slow link. A late confirmation cannot
serve the client's next request either, because the topic may have been recreated between the two.

A timeout that follows the latest confirmations was considered and not built. It would save about a second here, but the first confirmation after a sudden overload
would then fail, and a healthy producer would lose its topic's leaders at the worst moment.

**Test:** `TestUnconfirmableTopicDelaysAProducingConnectionBriefly`, an expected failure.
