# A failed transfer was repeated every second

**Found by** a model that had not written the code, testing consensus.

**Symptom.** With one follower at a round trip of 550 ms, a healthy group held its appends for 500 ms of every second.

**Cause.** Balancing chose that follower, which could not acknowledge the last entry within the transfer's 500 ms. Nothing remembered the failure.

**Fix.** An unforced transfer also gets the target's round trip, up to a second. After a failure the leader treats the target as quarantined,
for 1 to 16 minutes. A drain or removal, which must still move the group, retries after 2 s, doubling to a minute.

That let the transfer succeed in about half of the runs on real processes, and the distant leader then delayed every append of its group for a minute.
Balancing now skips a follower whose round trip exceeds 250 ms.

**Cost.** One transfer can hold appends for 1.5 s. Leaders are not balanced across links of over 250 ms.

**Tests.** `TestTransfersToADistantFollowerDoNotRepeat`, `TestFailedTransfersBackOff`.
