# `get` ignores partitions that the key's hash does not select

**Found by** a model that had not written the code, copying a grown topic as the manual says. Two other models found the empty key and the removed record by reading.

**Symptom.** In the copy, 91 of 100 keys got 404. `get ""` read one partition, although librdkafka chooses a random one for that key.
In a grown topic, a named partitioner returned a replaced value once the key's newest record, from a producer with outdated metadata, had been removed from its earlier partition.

**Cause.** The lookup took the partitioner's placement for a fact. No producer is held to it.

**Fix.** If the key's partitions have no record, all others are asked, 16 at a time, before the answer is 404. A value there is returned only if no other partition has or may have had a record; otherwise the answer is 409, which names the partition.
The empty key always takes this path, unless the request names murmur2.

For the removed record, each index bounds the timestamps of what retention or a purge has removed, by that of the next batch. A partition that the key has left now vetoes a value that is older than this bound, as its remaining records always did.

**Rejected.** A refusal whenever the earlier partition has removed anything would cover every moved key for ever. A time limit after the growth would be a guess, because nothing bounds the age of a producer's metadata.
Fixing only the copy would leave producers that choose their partition.

**Cost.** A lookup of an absent key builds an index for every partition, and needs all of them, unless it gives the partition. A moved key that was last written before the earlier partition's latest purge or expiry gets 409:
the log no longer tells that history from one with a late tombstone.

**A newer record in an unrelated partition** was still ignored if the key had one where a partitioner puts it. A request that names no partitioner now asks all other partitions too, and gets 409 if one has a record that is not older.
That costs one index lookup per partition, and at first their indexes. An offline partition or a full index is left out: otherwise one of them would fail the lookups of every key, which worked before.
In the first version, those indexes took all the memory: with 2,000 partitions and 256 MiB, the first lookup succeeded and the next three got 429. They now get at most half of it, and are dropped once another index is refused any.

Those two [were fixed later](bug-get-skips-partitions-that-cannot-answer.md). A request that names the partitioner stays open.

**Test.** `TestLatestRecordIsNoValueThatARecordInAnUnrelatedPartitionHasReplaced`, `TestIndexesOfUnrelatedPartitionsFailNoLookup`, `TestLatestRecordIsFoundInAPartitionThatNoPartitionerSelects`, `TestGetRefusesAValueThatAPurgedTombstoneInAnEarlierPartitionMayHaveReplaced` and `TestRemovalTimesBoundEachRemovedRecord`.
