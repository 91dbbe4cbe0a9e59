# Large batches near the memory limit make the collector run continuously

**Found by** a model that had not written the code, testing the fixes for memory. The bug is open, and 0.3.0 has it too.

**Symptom.** Beside 19,500 idle connections, one client of 900 KB records caused five times as many collections. On a busy host, another topic's p99 was 91 to 139 ms, against 18.

**Cause.** The [raised soft limit](bug-continuous-collection.md) is off for a second after each large allocation.

**Failed attempt.** With it on, that p99 was 16 to 29 ms, but fast producers of large batches took the node past `memory-limit`.

**Test.** `TestLargeAllocationLeavesRoomForGarbage`, an expected failure.
