# Producer files bypassed the catch-up cap

**Found by** a model that had not written the code, by reading.

**Cause.** Files of evicted producers move through calls, outside the backfill protocol. The disk controller paced them, but their
256 KiB in flight per receiver counted against neither the network window nor `catchup.max.inflight.bytes`.

**Fix.** Each request reserves its 128 KiB in the receiver's window, ahead of the backfill streams.

**Not done.** The source's window still omits them, because it has no receipt that would release the bytes.
The first test shows that as an expected failure.

**Tests.** `TestProducerFilesCountAgainstTheCatchUpCap`, `TestExternalRequestWaitsForTheCap`.
