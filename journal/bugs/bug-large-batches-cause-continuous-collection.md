# Large batches near the memory limit made the collector run continuously

**Found by** a model that had not written the code, testing the fixes for memory. 0.3.0 has the bug too.

**Symptom.** Beside 19,500 idle connections, one client of 900 KB records caused five times as many collections. On a busy host, another topic's p99 was 91 to 139 ms, against 18.

**Cause.** The [raised soft limit](bug-continuous-collection.md) was off for a second after each large allocation.

**Failed attempt.** With it on, that p99 was 16 to 29 ms, but fast producers of large batches took the node past `memory-limit`: their buffers count as live, and raised the limit.

**Fix.** Beside large allocations the limit follows the lowest live memory of the last 5 to 10 s, which omits those buffers. It leaves a tenth of `memory-limit` above
that, and rises half as far: from 384 to at most 416 MiB by default. Large allocations wait for the collector by the same limit.

**Result.** The loads of `TestClientsStayWithinTheMemoryLimit` peaked at 454 and 425 MiB in two runs. The load with 19,500 connections was not run again.

**Cost.** Up to 32 MiB of the margin below the default `memory-limit`, while lasting memory is above 333 MiB.

**Tests.** `TestLargeAllocationLeavesRoomForGarbage`, `TestOnlyLastingMemoryRaisesTheLimitOfLargeAllocations`. `TestLargeAllocationsKeepTheBaseLimit` now records a low
sample first, and has a smaller `memory-limit`: with only one high sample, it required the opposite of the first test.
