# Some memory is outside the budgets

**Found by:** the project's own review, in [client-memory.md](client-memory.md).

**Symptom:** With `--memory-limit 64MiB`, batches that expand to the documented maximum took RSS to between 93 and 114
MiB in eight runs.

**Cause:** The largest decompression buffer does not scale with the limit. Copies of compressed entries, flush buffers,
HTTP connections and waiting topic confirmations are bounded, but by no budget.

**Fix:** None was tried; the bug is open. It needs batches to be validated as a stream.

**Cost:** None.

**Test:** `TestDecompressionStaysWithinASmallMemoryLimit`, an expected failure.
