# The latest value of a key

**The index is derived from reads, on demand, and lives in the leader's memory.** The first lookup in a group starts a goroutine that reads the committed log and
maps a 63-bit hash of each key to its newest offset. A stored index per segment would survive restarts. But every replica would pay for it on every append, and it would
need a format, and a place in compaction, catch-up, backup and erasure. This one costs nothing in a topic that nobody queries, and transactions and
compaction come right with the committed read. The price is a scan after each change of leader, and a bound on the number of keys.

**Linearizability.** The goroutine answers a query only after a linearizable read that began later and reached its own stable end. Stopping at an earlier end would be wrong,
because compaction can remove a record below it in favor of one above it. Answering between two pages could show the middle of a transaction. The index ends with the term, because
a recovery can reuse offsets.

**The leader returns only an offset.** The node that has the request then reads that record as any page, within the same memory budgets. If it is gone, a second lookup
tells a replacement from a removal. The key is compared, so a collision of hashes, about two in a million for an index of six million keys, is an error and never a wrong value.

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

Later fixes changed three things: [records behind an open transaction](bugs/bug-get-misses-acknowledged-records.md), [keys outside their partitioner's partition](bugs/bug-get-misses-keys-in-other-partitions.md)
and [removed keys](bugs/bug-key-index-keeps-removed-records.md).

## Where the time goes

A lookup through another node had three steps in sequence: confirm the topic, find the offset, read the record. Each took a round trip to a leader and one from it to a majority.
The limit is the two round trips of one linearizable read, one more for the record, and one block's read and decoding, which takes 0.6 ms of CPU.

The first guess was the decoding. A profile showed 1.2 ms of CPU in a lookup of 5.6 ms, and a request for only the topic's description took the same 5.6 ms:
a topic check that followed another within 5 ms waited for the next poll. **A check that finds no other waiting now starts at once.** Offset commits and Metadata use the same checks.

`go test ./test/benchmark -run '^$' -bench LatestValue -benchtime 1x` has 3 nodes, a compacted group of 2 million distinct keys with 1 KB of telemetry each, and 200 lookups per second
through a follower, timed from their schedule. It ran on 16 cores of an AMD EPYC with one virtual disk, while Kafka was measured on the other 16. The cells list three alternating runs, in ms.

| | Idle p50 | Idle p99 | p50 beside 10,000 appends/s | p99 |
|---|---|---|---|---|
| Waiting for the poll | 8.6, 8.5, 8.0 | 13.2, 13.3, 12.5 | 11.0, 12.4, 11.3 | 18.1, 20.7, 18.1 |
| Starting at once | 4.5, 4.1, 5.2 | 7.4, 6.3, 7.5 | 6.7, 6.8, 7.8 | 11.6, 10.6, 68.2 |

In the run with 68 ms, the virtual CPUs waited 26 s for their host, against under 1 s in the other two.

Beside appends, each hop waits for a cycle of about 1 ms, so the next change removed round trips. **The topic is confirmed beside the search,** which is repeated if it has changed,
and **the record is first read without a confirmation,** which counts only if it comes from the lookup's leader and term. That leaves three of six. The two were measured only together,
with the same data and load, but on 11 reserved cores and with the data in memory, so these rows do not compare with the ones above.

| | p50 beside 10,000 appends/s | p99 |
|---|---|---|
| Six round trips | 4.2, 4.2, 4.4 | 7.9, 7.4, 9.4 |
| Three | 3.5, 3.6, 3.5 | 6.3, 8.5, 7.6 |

The final code (`3e71c97a`) then ran on the disk, on 16 reserved cores, while other jobs used the other cores and the disk. Steal is the share of those 16 cores' time that the host withheld.

| Run | Steal | Idle p50 | Idle p99 | p50 beside 10,000 appends/s | p99 | First lookup, s | CPU per append with the index |
|---|---|---|---|---|---|---|---|
| 1 | 1% | 3.5 | 5.4 | 4.3 | 7.3 | 2.6 | -1.3% |
| 2 | 2% | 3.8 | 5.7 | 4.9 | 9.2 | 2.4 | +2.5% |
| 3 | 3% | 4.0 | 6.3 | 5.5 | 10.3 | 3.6 | +2.1% |

The goal of a p99 of 10 ms is met on an idle disk. Beside appends, two runs meet it and one misses it by 0.3 ms. These runs did not alternate with the first table's, so the difference is not the last change's gain alone.

**The first lookup** took 2.4 to 4.8 s on the disk, and 2.5 to 3.2 s in memory. One goroutine reads and indexes the pages in turn. Only a stored index would remove that wait after a change of leader.

**Append CPU.** In the first six runs on the disk, the nodes' CPU for each append rose by 6.2, 3.2, 2.9, 1.5, 0.8 and -0.6% with the index, which is near the noise. Profiles of 10 s give the index's own share
of all three nodes, while every record has a new key: 1.2% at 20,000 single records per second, and 5.4% at 60,000 per second in batches of 100. It costs about 1.1 µs for each record, of which
the map takes 0.6 to 0.8. So the goal of 3% is missed for large batches. Only a group that was queried in the last hour pays, but any consumer can cause that, so the topic setting `key.lookup.enable` can refuse lookups.
