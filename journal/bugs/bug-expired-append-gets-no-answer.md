# An expired append got no answer, and its connection hung

**Found by** a model that had not written the code, flooding a compacted topic until its partitions reached their compaction bound. Release 0.5.0 passed the same load.

**How it showed.** Up to 32 connections had no response after 37 to 83 s. Their memory stayed charged, and SIGTERM took 20 s and exited with 1.

**Cause.** A shard returns an append to the loop when its group is at a bound. If that append had also expired while the node was overloaded, the outcome was `appendExpired`, which the caller must refuse.
`attemptReturned` neither held nor refused it.

**Fix.** It refuses the append, as the other two callers do.

The finder also read a second bug beside it. A flow whose first append expired in its turn left the queue but kept that turn. If its next append was admitted, the queue served a flow that it did not have, and the node panicked.
The turn now ends with the expired append.

**Tests.** `TestReturnedAppendThatHasExpiredIsAnswered`, `TestTurnEndsWithTheAppendThatExpiresInIt`.
