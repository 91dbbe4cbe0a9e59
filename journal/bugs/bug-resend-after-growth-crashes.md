# The resend of a lost append crashed each leader in turn

**Found by** a model that had not written the code, testing the fixes for producers' lookups.

**Symptom.** A recovery gave up two appends of a named producer in a topic that had grown. The producer resent the first to its partition, and the second by key.
That panicked the leader, and its retry the next one. If both went by key, both got 409.

**Cause.** A previous partition assumed that a producer's state never falls below its last append from before the growth. Writing a lost sequence again lowers it.

**Fix.** An append after the last stored one is new, unless that partition holds it again. `TestPreviousPartitionAcknowledgesNoLostAppend` had required the 409, and now requires that result.

**Test.** `TestLostAppendsAreResentInOrderAfterAGrowth`.
