# `produce --format records` refused records that a topic can hold

**Found by:** a model that had not written the code, copying topics.

**Symptom:** A copy stopped at a record that the original held.

**Cause:** Four checks were stricter than the server's: a margin of 100 bytes below `max.message.bytes`; that limit applied before compression; lines of at most 16 MiB,
although JSON can take six bytes for one; and the timestamp that is Go's zero time, which franz-go replaces.

**Fix:** A record that may not fit is sent alone, with zstd, through a second client, and the node decides. A line may have 224 MiB. The zero time gains a nanosecond, which
franz-go truncates.

**Rejected:** A higher limit in the one client would build batches of small records that the node refuses.

**Second fix:** franz-go's zstd has a window of 64 KiB, so a record with distant repetitions was still refused. The copy now uses 8 MiB, and tries three levels of zstd and gzip's highest until one fits.

**Cost:** Each such record waits for the ones before it. One that fits only with libzstd's highest levels is still refused, as is a record without a key in a compacted topic.

**Tests:** `TestProduceCopiesEveryRecordThatTheTopicCanHold`, `TestCopyFitsARecordThatNeedsAStrongerCompression`.
