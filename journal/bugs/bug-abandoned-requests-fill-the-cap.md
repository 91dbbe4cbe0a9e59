# Timed-out backfill requests filled the receiver's cap

**Found by** a model that was fixing [rereads of a hung page](bug-backfill-rereads-hung-page.md), in virtual time.

**Symptom.** After a source's read had hung for five minutes, the receiver requested nothing for over half a minute, even for other groups.

**Cause.** A timed-out request counts against the cap, because its chunk may still be in the network. It was released only by that chunk, or by
an expiry that each further timeout extended. A source that waits for its disk sends no chunk, so the requests accumulated.

**Fix.** A source answers the close of a stream with a refusal if requests are unanswered or the stream is unknown. The refusal follows the
chunks on their lane, and releases the stream's requests. Earlier releases ignore a refusal for a closed stream.

**Cost and limits.** One small message per such close. With a source of an earlier release, or an unreachable one, the expiry still applies.

**Test.** `TestRequestsForAHungReadDoNotFillTheCap`.
