# HTTP requests that only wait block other topics' clients

**Found by:** a model that had not written the code, testing clients.

**Symptom:** 4,500 tails of an idle topic delayed Kafka fetches by 4 to 10 s, and 5,000 appends to a leaderless group
delayed another topic's appends by 4 s.

**Cause:** Each held 16 KiB of a shared pool while it waited, and nothing could revoke it. The review after the
rebalance deadlock had looked only for cycles, and missed waits that merely last long.

**Fix:** Requests that wait for a record or a leader may hold half of the pools of `appends` and four fifths of those of
`responses`. Beyond that, a tail or long poll gets 429, and a request without a leader gets its retriable error at once.

**Cost:** The small pool of `responses` grows from 64 to 80 MiB, so that 4,096 tails still fit.

**Test:** `TestWaitingReadsLeaveMemoryForOtherReads`, `TestAppendsWithoutALeaderHoldAtMostHalfOfTheBudget`.
