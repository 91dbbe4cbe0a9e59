# A static librdkafka consumer is fenced after a long outage

**Found by:** a model that had not written the code, testing clients.

**Symptom:** After an outage of 55 s, 12 of 12 consumers with `group.instance.id` stopped with a fatal `FENCED_INSTANCE_ID`, although
no other process had their instance ID. Apache Kafka 4.4.0 does the same.

**Cause:** librdkafka clears its member ID at its session timeout, and sends its deferred commits before it joins again. The
coordinator had loaded the member with a new session, and took the empty ID for that of a replaced process.

**Fix:** An empty member ID gets `UNKNOWN_MEMBER_ID`. The commit is still refused, and the client joins again. All 12 consumers
continued after the loss of two nodes, also through a proxy, and after the loss of all three.

**Cost:** A replaced process that has cleared its member ID is no longer stopped by a deferred commit. It joins and fences its
replacement, like any new process with that instance ID.

**Test:** `TestStaticMemberWithoutAMemberIDIsNotFenced`.
