# Kafka Streams shuts down after a partition

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** Applications ended with `MissingSourceTopicException` after two of five nodes were cut off for 8 s.

**Cause:** Those nodes answered Metadata with `LEADER_NOT_AVAILABLE` and no partitions, which Streams takes for a
missing topic.

**Fix:** A Streams consumer's connection is reset instead, so it keeps what it knew and asks another node. It is
recognized by its client ID. Resetting every client would let one leaderless topic hide the others, and sending the
partitions could describe a deleted topic.

**Cost:** A Streams consumer gets no Metadata from a node that cannot confirm one of its topics.

**Test:** `TestStreamsConsumerGetsNoTopicWithoutPartitions`.
