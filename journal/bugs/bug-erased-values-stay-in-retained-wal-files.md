# Erased values stayed in WAL files that were retained after an overload

**Found by** a model that had not written the code, testing the erasure of the WAL.

**How it showed.** A value that was written and replaced after an overload was still on disk at its `max.compaction.lag.ms`, and on an idle node for over two hours.

**Cause.** The deferred flush retains up to four files ahead of the log's end. A retained file is never erased, because segments may refer to it, and it is deleted only once the log has passed it.

**Fix.** A round of erasure first pads the log to the end of its retained files, at the pace of the erasure (`node/walwriter/erasure.go`). Its new bases then release them, and the deferral deletes them.
The padding is the body of a record that every release skips. A round during which a deferral starts is repeated, because files have left the ring before it reached them.

| Rejected option | Why |
|---|---|
| Erase the retained files in place | The file with the log's end also has values from during the deferral, between batches that segments refer to |
| Return the unwritten files to the ring | That file would still need padding, and the ring would grow with each deferral |

**Cost.** About 32 MiB of writes after a deferral, only on a node with such a topic, in at most an eighth of the WAL's time.

**Test.** `TestWALMeetsTheErasureDeadlineAfterAnOverload`.
