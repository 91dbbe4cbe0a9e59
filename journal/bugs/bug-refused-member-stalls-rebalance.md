# A refused member stalled the rebalance of a full consumer group

**Found by:** a model that had not written the code, testing recent fixes. It is a regression of
[the retriable refusal of members](bug-crashed-members-end-healthy-members.md); no release has it.

**Symptom:** 35 Java consumers joined 140 others, which exceeded the 16 MiB. With an eager assignor, nobody consumed for about 45 s.

**Cause:** A member whose metadata had grown was refused retriably during the rebalance, which waited for that member until its session expired.

**Fix:** Once every member has joined or been refused, the refused member is removed at once and gets `UNKNOWN_MEMBER_ID`. On real processes, records were then
consumed in every interval of 10 s, and the case of 45 crashed members still ended no consumer.

**Cost:** None. As after its expiry, that member joins as a new one, and gets the fatal error if the group is still full.

**Test:** `TestRebalanceDoesNotWaitForTheExpiryOfAMemberThatCannotFit`.
