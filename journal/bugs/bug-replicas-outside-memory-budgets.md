# Many replicas took a node past its memory limit

**Found by** a model that had not written the code, appending 10,000 records of 1 kB a second to 20,000 partitions at a `memory-limit` of 512 MiB. No fault is needed.

**How it showed.** The resident memory reached 559 MiB, and 514 MiB in a second run, on a host whose other work left a node less than a core. Two nodes stopped answering `/metrics`.

**Causes.**

- An empty replica takes 10 KiB, so these took 200 MiB, and more once they had segments. Every bound still divided the whole limit, and the collector was left almost no room for garbage.
- The Go runtime gives its collector at most half of the CPU time, and beyond that ignores its soft limit. Only allocations from 512 KiB waited for it. Small appends and their retries did not.

**Fix.**

- The replicas' share of the runtime's limit is taken from the bounds whose excess goes to the disk or is dropped: unsynced batches, their cache, and producers in memory (`node/process/memory_share.go`). A quarter of each always stays.
- From 60% of the limit in live memory, the budget of small appends shrinks to an eighth (`memory/ceiling.go`).
- Above the highest soft limit, a client's reservation of any size waits for one collection, if that can release a sixteenth of the limit (`memory/collector.go`). Without that condition, a node whose live memory is too large would only collect.

| A replica counts as | Peak RSS, MiB | Failed appends of another topic, of about 20,000 |
|---|---|---|
| 10 KiB | 459, 496, 512 | 256, in the one run that had that topic |
| **14 KiB** | 437, 444 | 0, 0 |

These are single runs on tmpfs, with 8 CPUs of a host whose load was 50 to 330.

**Left.** That load is still beyond such a node. It acknowledged about 4,000 appends/s and refused the rest, and the other topic's p99 was 3 to 8 s. Back at 2,000 appends/s, that p99 was below 0.3 s after 10 s.
Nothing refuses partitions whose replicas alone exceed a node's memory, because the catalog does not know that memory: `TestPartitionsThatExceedTheMemoryLimitAreRefused` is an expected failure.

**Cost.** With 20,000 replicas at 512 MiB, replicas sync and evict their producers at 29% of the earlier size, and so over three times as often. With 1,000 replicas, or 8,000 at 4 GiB, it is 4% sooner.

**Tests.** `TestUnsyncedBatchesLeaveTheMemoryOfTheReplicas`, `TestFewerSmallAppendsWaitWhileLiveMemoryLeavesNoRoomForGarbage`, `TestSmallReservationsWaitForACollectionOnlyIfItReleasesMemory`.
