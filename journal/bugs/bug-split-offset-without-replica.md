# A decoded backfill message could not be encoded again

**Found by** `FuzzDecodeMessage` in CI, in one of several runs.

**Cause.** The decoder took a split offset after a replica ID of 0, which the encoder never writes. No node sends such a message.

**Fix.** The decoder ignores that offset. It costs nothing.

**Test.** The fuzzer's input is in its corpus, as `split-offset-without-replica`.
