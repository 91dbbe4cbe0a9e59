# An unrelated offline topic stops Streams with a pattern

**Found by:** a model that had not written the code, trying to break the fixes for clients.

**Symptom:** With the metadata group down, such an application could not start.

**Cause:** A Streams connection was reset if any listed topic was unconfirmed, and a pattern lists all topics.

**Fix:** A list of all topics is answered if at least one topic besides the offsets topic is confirmed, except
[in a cut-off rack](bug-cut-off-rack-stops-consumers.md).

**Cost:** An application with both a pattern and a named source that is offline in such an outage shuts down, as in
0.3.0, unless the node can [list its partitions](bug-offline-topic-blocks-join.md).

**Test:** `TestStreamsListsAllTopicsDespiteAnOfflineOne`.
