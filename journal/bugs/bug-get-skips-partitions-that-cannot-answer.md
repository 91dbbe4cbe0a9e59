# `get` returned a replaced value if it did not ask a partition

**Found by** the models that fixed [the search of unrelated partitions](bug-get-misses-keys-in-other-partitions.md) and [answers from an old catalog](bug-definite-answers-from-an-old-catalog.md), which left these cases open.

**How it showed.** A producer had put a key's newer record in a partition that the default partitioners do not select. The lookup returned the older value if the request named the partitioner, if that partition was offline, or if its index
did not fit. With 2,000 partitions and a `memory-limit` of 256 MiB, 10 of 10 such keys got the older value, and an absent key got 429. A lookup also ignored a partition that stopped nodes had added, while the metadata group was down.

**Cause.** Each case was skipped on purpose, because it would have failed the lookups of all keys. For the memory, that was needless: the index of every searched partition held all its keys, and had a goroutine and a queue.

**Fix.** A lookup without `partition` needs a confirmed partition count. One that names no partitioner either asks every partition, and fails if one cannot answer.

- An index keeps apart the keys that a default partitioner maps to its partition and the misplaced ones. Omitting the first kind does not make it inexact for the second, which is all that a search asks for.
- If the memory is short, a searched partition gets an on-demand index: only misplaced keys, 1 KiB, and a goroutine only while it has queries.
- Those indexes and the misplaced keys may exceed the limit by an eighth.

In the same setup, all 10 keys now get 409, and the absent one 404.

**Mistakes on the way.** At first, misplaced keys had no such margin. Once the indexes were full, one of them failed all searches of its topic with 429.
 A search under a named partitioner asks the other partitioner's partition for a mapped key. Its on-demand index was dropped for that, and built as one again, until the timeout. Runs on real processes showed both.
A model that had not written the fix then starved lookups with concurrent searches: 7 to 11 of 22 got 503, because each dropped the search's index, and a search built it again before the retry. The index now starts again in place.

**Cost.** A lookup without `partition` gets 503 while the metadata group has no leader. Without `partitioner` too, it gets 503 while any partition has none, and 429 if the misplaced keys of one do not fit.
The hash has 63 bits instead of 64. The table has the median of 30 lookups in three alternating runs, with 2,000 almost empty partitions, 256 MiB, and three nodes that shared three cores of a loaded host.

| Request | Before, ms | After, ms | If a named partitioner searched all partitions too, ms |
|---|---|---|---|
| With `partitioner` | 0.9, 0.9, 1.1 | 0.9, 1.0, 1.6 | 70, 134, 77 |
| Without | 43, 46, 52 | 74, 75, 93 | 71, 128, 73 |

**Open: a named partitioner.** Searching all partitions for it too gave the right answer, landed, and was undone as worse than the bug. Such a request states where its keys are, and programs of release 0.5.0 rely on its cost.
It became about 70 times as slow, its first use read the whole topic, and any leaderless partition failed it. A cheap fix would need each leader to hash every appended key, and to publish a mark before it acknowledges a misplaced one.
That was not built. `TestLatestRecordUnderANamedPartitionerIsNoValueThatWasReplacedElsewhere` is the expected failure.

**Limit.** Partitions have no common order. A misplaced record is taken for older if its client's timestamp says so, and is unknown once retention or a purge has removed it: the logs are then those of a history in which the returned value is the latest.

**Tests.** `TestFirstAttemptOfALookupCompletesTheIndexOfASearch`, `TestOfflinePartitionHidesNoNewerRecord`, `TestFullIndexOfAnUnrelatedPartitionHidesNoNewerRecord`, `TestFullIndexOfAnUnrelatedPartitionFailsNoLookup`,
`TestOnDemandIndexesFindAMisplacedKeyAndReleaseTheirMemory`, `TestLatestRecordNeedsAConfirmedPartitionCountWhileTheMetadataGroupIsDown`.
