# Searches for old retries time out

**Found by:** the audit.

**Symptom:** Under load, a retry behind its producer's last five batches was refused retriably for up to 18 s.

**Cause:** Its search reads the log backwards in ranges, through the I/O scheduler. Each read was a consumer's: it went past the end
of its range, and started a read-ahead of offsets that the search had already seen. The next read then waited behind that one.

**Fix:** A search reads segments only up to the end of its range. In the test it takes under 1 s instead of 1.2, which is about the
time that the disk needs for the bytes between the batch and the producer's window.

**Failed attempt:** Ending the read of one known batch at its first offset cut that batch. It then seemed lost, and the simulator saw its retry written again.

**Regression:** A model that had not written the code, testing this fix, found the same duplicate by another path. A search that timed out left a read-ahead
that ended inside a batch, and the next request claimed it. A search now leaves no read-ahead. `TestExpiredSearchLeavesNoCutBatchToOtherReads` shows it.

**Cost:** None.

**Tests:** `TestOldRetryIsAnsweredWithinItsTimeoutOnASlowDisk`, `TestRetryOfSeveralRecordsIsComparedWithItsWholeBatchInSegments`.

**Open:** `TestDistantOldRetryIsAnsweredWithinItsTimeout` is an expected failure. Segments have no index by producer, and the distance
has no bound, so no search can meet every timeout. Unpaced reads were not tried: one client could then delay every append.
[The earlier attempts](../kafka-sequences.md) either acknowledged unwritten records or never finished. Each repeated request continues
the search, and a client with at most five batches in flight needs none.
