# An offline topic stops a consumer's other topics

**Found by:** a model that had not written the code, trying to break the fixes for clients.

**Symptom:** With the metadata group and one of its two topics down, a Java consumer exited in `commitSync`, and a
librdkafka consumer did not start.

**Cause:** [Offsets need a confirmed topic](bug-offsets-of-recreated-topic.md), no leader could confirm that one, and
clients retry the whole request.

**Fix:** If every missing node has stopped and the running ones have compared their catalogs, such a topic needs no
confirmation, as in HTTP.

**Cost:** While a missing node is silent, the request is still refused: the coordinator cannot tell a power loss from a
partition in which the topic was recreated. A recreation that only the stopped nodes knew of is missed.

**Test:** `TestOfflineTopicKeepsItsOffsetsWhileTheMissingNodesAreStopped`.
