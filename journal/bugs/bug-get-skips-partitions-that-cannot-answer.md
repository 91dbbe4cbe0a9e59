# `get` returned a replaced value if it did not ask a partition

**Found by** the models that fixed [the search of unrelated partitions](bug-get-misses-keys-in-other-partitions.md) and [answers from an old catalog](bug-definite-answers-from-an-old-catalog.md), which left these cases open.

**How it showed.** A producer had put a key's newer record in a partition that the default partitioners do not select. The lookup returned the older value if the request named the partitioner, if that partition was offline, or if its index
did not fit. With 2,000 partitions and a `memory-limit` of 256 MiB, 10 of 10 such keys got the older value, and an absent key got 429. A lookup also ignored a partition that stopped nodes had added, while the metadata group was down.

**Cause.** Each case was skipped on purpose, because it would have failed the lookups of all keys. For the memory, that was needless: the index of every searched partition held all its keys, and had a goroutine and a queue.

**Fix.** A lookup without `partition` asks every partition, needs a confirmed partition count, and fails if one cannot answer.

- An index keeps apart the keys that a default partitioner maps to its partition and the misplaced ones. Omitting the first kind does not make it inexact for the second, which is all that a search asks for.
- If the memory is short, a searched partition gets an on-demand index: only misplaced keys, 1 KiB, and a goroutine only while it has queries.

In the same setup, all 10 keys now get 409, and the absent one 404.

**Mistake on the way.** A search under a named partitioner asks the other partitioner's partition for a mapped key. Its on-demand index was dropped for that, and built as one again, until the timeout. A run on real processes showed it.

**Cost.** A lookup without `partition` gets 503 while any partition of the topic or the metadata group has no leader. One that names the partitioner now costs as much as one that does not, and its first use reads the whole topic.
The hash has 63 bits instead of 64. The table has the median of 30 lookups in three alternating runs, with 2,000 almost empty partitions, 256 MiB, and three nodes that shared three cores of a loaded host.

| Request | Before, ms | After, ms |
|---|---|---|
| With `partitioner` | 0.9, 0.9, 1.1 | 70, 134, 77 |
| Without | 43, 46, 52 | 71, 128, 73 |

A lookup with `partition` is unchanged. Keeping the others cheap would need each leader to hash every appended key, and to publish a mark before it acknowledges a misplaced one. That was not built.

**Limit.** Partitions have no common order. A misplaced record is taken for older if its client's timestamp says so, and is unknown once retention or a purge has removed it: the logs are then those of a history in which the returned value is the latest.

**Tests.** `TestLatestRecordUnderANamedPartitionerIsNoValueThatWasReplacedElsewhere`, `TestOfflinePartitionHidesNoNewerRecord`, `TestFullIndexOfAnUnrelatedPartitionHidesNoNewerRecord`, `TestFullIndexOfAnUnrelatedPartitionFailsNoLookup`,
`TestOnDemandIndexesFindAMisplacedKeyAndReleaseTheirMemory`, `TestLatestRecordNeedsAConfirmedPartitionCountWhileTheMetadataGroupIsDown`.
