# A shard reloaded in the same term misses a write

**Found by:** a model that had not written the code, reading the coordinator.

**Symptom:** In a test, a commit timed out and then committed, but OffsetFetch kept returning the offset before it until
the next change of coordinator. It was not seen on real processes.

**Cause:** A shard reloads after a write with an unknown outcome. A new term fences earlier writes, but in the same term
they could commit after the reload had read the log's end.

**Fix:** The new shard waits for the results of its predecessor's writes. If one is unknown, it commits a barrier record
before it reads.

**Cost:** One more append after such a timeout.

**Test:** `TestShardReloadedInTheSameTermSeesEarlierWrites`.
