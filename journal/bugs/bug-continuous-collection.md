# The collector ran continuously after a burst

**Found by** a model that had not written the code, testing a burst from 2,200 producers into 640 groups.

**Symptom.** The heap stayed at its soft limit, collection took 38% of the CPU, and the backlog did not drain.

**Cause.** A heap profile under the default 512 MiB showed 300 MB live: about 110 of batches that waited for admission or a sync,
60 of producers, 25 of unread requests, and the connections' state. With 35 MB of stacks, the soft limit of 384 MiB left
15 to 30 MB for garbage, so nine collections ran per second. Only the pools for large requests shrank, and they were empty.

**Fix.** After each collection, the soft limit rises to a fifth of `memory-limit` above the live memory, and at most to
`memory-limit` less 64 MiB or a tenth. Budgets and the refusal of connections still go by the base limit, so the added space holds only garbage.

**Result.** In single runs on a busy host, the node collected 245 times in 88 s, against 380 times in 66 s. CPU per append fell from
1,661 to 961 µs, and peak resident memory from 511 to 495 MiB. The backlog still drained too slowly.

**Not tried.** A lower target for unsynced batches frees memory but adds segment syncs, and the disk is the bottleneck in this load.

**Cost.** None below about 280 MiB of live memory. A `memory-limit` of 256 MiB or less has no room to add.

**Limit.** The soft limit [rises less](bug-large-batches-cause-continuous-collection.md) within a second of an allocation of 512 KiB or more.

**Test.** `TestLiveMemoryAtTheSoftLimitLeavesRoomForGarbage`.
