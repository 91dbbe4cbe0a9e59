# librdkafka ignores the leaders of a recreated topic

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** A producer got no outcome in the partitions whose old group had changed its leader.

**Cause:** Terms start at 1 again. librdkafka keeps its cached leader epochs when a topic's ID changes, and ignores any
lower one but -1.

**Fix:** Its producing connections get epoch -1 for a name that was deleted before, and for all topics after 3 s of
continuous redirects.

**Cost:** Those responses are not cached, and the client cannot recognize an outdated one.

**Test:** `TestProducersContinueInARecreatedTopicWithLowerLeaderEpochs`.
