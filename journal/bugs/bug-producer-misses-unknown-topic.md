# A producer never learns that a topic is unknown

**Found by:** a model that had not written the code, trying to break the fixes for clients.

**Symptom:** After the fixes for outdated catalogs, a librdkafka producer got no error for a deleted or misspelled
topic.

**Cause:** "Unknown" needs a confirmed catalog, but a connection that had produced made an urgent check, which waits
only for existing topics.

**Fix:** A check for requested unknown topics is never urgent.

**Cost:** That connection's appends wait for a round trip to the metadata leader, at most 500 ms.

**Test:** `TestProducingConnectionLearnsThatATopicIsUnknown`.
