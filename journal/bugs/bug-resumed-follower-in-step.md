# A resumed follower is in step by old messages

**Found by:** the model that fixed [stale follower reads](bug-stale-follower-reads.md), checking a record of clients'
requests under random faults.

**Symptom:** One fetch with a rack was 3.5 s old, 0.4 s after its node had resumed from a pause.

**Cause:** Messages that had waited in the socket made the follower count as caught up, which then lasted for a second.

**Fix:** After a pause or an outage, a link counts as delayed until a probe returns, and only a later message from the
leader lets a follower catch up.

**Cost:** An idle group is in step up to a second later after a pause or an outage.

**Test:** `TestResumedFollowerIsNotInStepByOldMessages`.
