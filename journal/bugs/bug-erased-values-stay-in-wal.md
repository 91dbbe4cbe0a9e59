# Erased values stayed in the WAL of a quiet node

**Found by** a model that had not written the code, reading the manual's exceptions. Every release has it. No fault is needed.

**How it showed.** With `max.compaction.lag.ms=10000`, a replaced value was gone from the segments at its deadline, and still in a WAL file of all three nodes.

**Cause.** The WAL is a ring of at least 80 MiB, and only later writes replace its content. An idle node writes 4 KiB a second, so a turn takes over five hours. Replicas also released their records only by the log's growth, never by time.

**Fix.** An eighth of the lag after a write to such a topic, the node starts a round (`node/walwriter/erasure.go`). Every replica gets a new base, which releases all earlier writes. The log then clears their payloads, 256 KiB after each write
(`storage/wal/erasure.go`). Sectors keep their headers and get new checksums, so the format is unchanged, and release 0.5.0 finds the same end. The eighth allows for a compression dictionary, which can repeat a value until its compaction.

| Option | Why not |
|---|---|
| Padding until the ring has turned | It needs no new kind of write, but costs the whole ring per round: 64 MiB/s for a lag of 10 s |
| Zeros, or holes | Recovery finds the newest file by the first pages, and after damage to one by the last record of the previous file |
| A background job | It would race with the append that reuses those pages |

**Wrong guess.** That a round need clear only the records that were released at its start. Its cursor then passed later ones for good if the deferred flush took files out of the ring meanwhile. The model test found that.

**Cost.** Only on nodes that hold such a topic, while it is written. A round syncs or rebases every replica; rounds are spaced so that their bases take at most 1 MiB/s. Erasing reads and rewrites what was written since the last round,
and takes at most an eighth of the WAL's time. One append in that time waits for one step. A restart reads the ring once. A recovery no longer finds a second copy of those records in the released part of the WAL.

**Left.** A node with thousands of replicas, or a slow disk, can miss a lag of seconds. Retained files had [a bug of their own](bug-erased-values-stay-in-retained-wal-files.md).
Quarantined, displaced and fenced data is kept whole, because it may be the only copy of acknowledged records. A quarantine meets the deadline unless a partition lacks a majority, which keeps its WAL.
`TestDataThatIsSetAsideMeetsTheErasureDeadline` has the three other cases as expected failures. These designs were examined, and none was built:

| Option | Why not |
|---|---|
| Clear the other groups' records in a quarantined WAL | A write mixes groups under one checksum, and often one compression. A damaged write cannot be parsed, and clearing it destroys what a recovery proves offsets by |
| Delete that WAL if the offline partition has no store beside it | The store's directory is not durable before its first sync, so the WAL may be all that the node has of it |
| Compact displaced and fenced data against the live log | The two histories have no common order. A set-aside value may be newer than the live one, and a recovery promises to destroy no intact record |

**Tests.** `TestWALMeetsTheErasureDeadline`, `TestErasureClearsEveryReleasedPayloadAndNoOther`, `TestErasedLogSurvivesDamageToTheFirstPageOfItsNewestFile`.
On three processes with 202 partitions, no file had the value at its deadline in nine of nine trials (idle, with small appends, with 20 KB appends, each once with a SIGKILL); before, all three WALs had it in three of three.
