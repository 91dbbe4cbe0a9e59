# Concurrent timestamp searches exceed the memory limit

**Found by:** a model that had not written the code, testing memory limits.

**Symptom:** 2,000 clients that each searched 64 partitions by time took RSS above 800 MiB under a limit of 512.

**Cause:** Each search copied the list of its group's batches in memory, and then waited for the disk scheduler.

**Fix:** A group runs two searches at a time, and the others copy nothing until their turn. The Kafka front end passes
at most 4,096 to the node.

**Cost:** Searches of one group no longer run in parallel beyond two.

**Test:** `TestConcurrentTimestampSearchesAreQueued`.
