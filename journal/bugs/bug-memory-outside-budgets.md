# Some memory is outside the budgets

**Found by:** the project's own review, in [client-memory.md](../client-memory.md).

**Symptom:** With `--memory-limit 64MiB`, batches that expand to the documented maximum took RSS to between 93 and 114
MiB in eight runs.

**Cause:** The largest decompression buffer does not scale with the limit. Nor do 25 MiB of resident code and 10 MiB of the idle runtime, so
uncompressed batches of 1 MB alone reach 67 MiB. Copies of compressed entries, flush buffers, HTTP connections and waiting topic confirmations
are bounded, but by no budget.

**Fix, in part:** A gzip, LZ4 or zstd batch that expands past 1 MiB is validated as a stream. The peak fell to 73 and 74 MiB in two runs. Snappy, a zstd window
above 8 MiB and malformed records still take the whole buffer, as does whatever needs the records' bytes, such as an HTTP read or compaction.
For those no fix exists at 64 MiB: a record of 32 MiB and the fixed 35 exceed it.

**Failed attempts**, each added to the one before, with the peak of the test:

| Change | Peak, MiB |
|---|---|
| A soft limit of 32 MiB instead of 48, and less overshoot before large allocations wait | 64 to 67; no lower at 28 or 24 |
| Budgets and queues sized for 32 MiB | 61 to 64; 60 to 66 with a soft limit of 28 or 24 |
| Compressions of the flush bounded in bytes, since their buffers made the remaining peaks | 62 to 65 |

None kept every run within the limit, so all were removed.

**Cost:** Such a batch gets a new decoder instead of a pooled one.

**Tests:** `TestExpandingBatchIsValidatedWithoutItsWholeOutput` and three that compare the stream with the buffer.
`TestDecompressionStaysWithinASmallMemoryLimit` remains an expected failure.
