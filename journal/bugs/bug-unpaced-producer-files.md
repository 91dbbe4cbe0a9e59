# Producer files bypassed the catch-up cap

**Found by** a model that had not written the code, by reading.

**Cause.** Files of evicted producers move through calls, outside the backfill protocol. The disk controller paced them, but their
256 KiB in flight per receiver counted against neither the network window nor `catchup.max.inflight.bytes`.

**Fix.** Each request reserves its 128 KiB in the receiver's window, and each reply waits for the source's window, both ahead of the
backfill streams. The receiver confirms a reply with a backfill receipt for stream 0, which earlier releases ignore. They send none, so
their next request counts as one for that group, and for all other replies but the newest. Without either, the bytes are released after 1 s, as those of a chunk are.

**Cost.** While a receiver runs an earlier release, its last replies hold the source's window for that second. At first the last reply of every group did,
and a model that had not written the code measured a rebuild of 15 s instead of 1.

**Tests.** `TestProducerFilesCountAgainstTheCatchUpCap`, `TestExternalRequestWaitsForTheCap`, `TestExternalRepliesToSeveralPeersShareTheCap`, `TestRequestConfirmsAllButTheNewestReplyToItsPeer`.
