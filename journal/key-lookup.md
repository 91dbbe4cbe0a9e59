# The latest value of a key

**The index is derived from reads, on demand, and lives in the leader's memory.** The first lookup in a group starts a goroutine that reads the committed log and
maps a 64-bit hash of each key to its newest offset. A stored index per segment would survive restarts. But every replica would pay for it on every append, and it would
need a format, and a place in compaction, catch-up, backup and erasure. This one costs nothing in a topic that nobody queries, so it needs no topic setting, and transactions and
compaction come right with the committed read. The price is a scan after each change of leader, and a bound on the number of keys.

**Linearizability.** The goroutine answers a query only after a linearizable read that began later and reached its own stable end. Stopping at an earlier end would be wrong,
because compaction can remove a record below it in favor of one above it. Answering between two pages could show the middle of a transaction. The index ends with the term, because
a recovery can reuse offsets.

**The leader returns only an offset.** The node that has the request then reads that record as any page, within the same memory budgets. If it is gone, a second lookup
tells a replacement from a removal. The key is compared, so a collision of hashes, about one in a million for an index of six million keys, is an error and never a wrong value.

**At the memory limit,** indexed keys stay exact and the others are refused. A scan per lookup would turn one query into gigabytes of reads.

**Partitions.** Only one partition is linearizable. The first design took the first candidate with a record, newest partition count first, which needed one lookup
in the usual case. `TestGetReturnsNoReplacedValueOfAGrownTopic` shows five replaced values that it returned:

| History of the key | Why the first candidate was wrong |
|---|---|
| Deleted after a growth, and the tombstone was purged | The value in its earlier partition reappeared |
| Written only by librdkafka, across a growth | Its earlier partition was Java's current one: a quarter of the keys after a growth from 1 to 2 |
| Returned to its first partition at a second growth | That partition still had the oldest value |
| Last written by a producer with outdated metadata | That record was in the earlier partition |
| Written with both partitioners | Java's partition always won |

Now every candidate is read, and the lookup answers only if one of them can have the newest record. That costs a second lookup for most keys, an index on both
partitions, and their availability. Choosing by timestamp would always answer, but clients set timestamps, so they can only cause a refusal. Refusing every
key with two records would end the feature at a topic's first growth. Keeping tombstones forever in a grown topic would cover neither retention nor the other four cases.
The test for a removed record is coarse: a log start or a compaction point above 0. The purge point would be no better after a day, because it advances without tombstones too.

That design still guessed. It took a removal in the other partitioner's partition for irrelevant, and so returned the older of two values once the newer was gone
(`TestGetReturnsNoReplacedValueOfAKeyWithTwoPartitioners`). Nothing that remains in the log tells that history from one with a single partitioner, so the fact must come from the caller.

| Option | Verdict |
|---|---|
| Always murmur2 | Every key that librdkafka wrote would get 404, which is a wrong answer too |
| Infer the partitioner from the keys that the index has seen | The evidence can be removed with the record |
| A topic setting | It needs a catalog change, and no producer is held to it |
| **A parameter, and without it a refusal whenever any other candidate may have removed a record** | Chosen. A named partitioner also halves the lookups |

The price: in a compacted topic of N partitions, a lookup without the parameter is refused for about (N-1)/N of the keys. The error names the parameter.

**Diagnosis, not a benchmark:** one node, one run, on a machine with twice as many busy threads as cores. The group had 2.08 million distinct keys with 1 KB of telemetry each.

| | |
|---|---|
| First lookup | 11 s, with 11.5 s of CPU |
| 700 random keys, all from segments | p50 5.7 ms, p99 11 ms |
| The same beside 10,000 appends/s to the group | p50 5.8 ms, p99 17 ms |
| CPU for 60,000 appends | 5.6 and 6.4 s without the index, 5.0 and 5.2 s with it: its cost is below the noise |

So the goal of 10 ms at p99 is not shown.
