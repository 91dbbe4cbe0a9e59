# A waiting growth kept a rebuilt voter from voting

**Found by:** a model that had not written the code, testing the [fix of rack majorities](bug-rack-majority-during-move.md).

**Symptom:** While a growth from 3 to 5 replicas waited for a receiver that was down, a voter with a new disk stayed a
learner. One more stop left the group without a leader. No release had this bug.

**Cause:** That fix promoted all learners that were in step, or none.

**Fix:** If the whole step would depend too much on one rack, each learner is tried alone, as a replacement.

**Test:** `TestWaitingGrowthDoesNotBlockANewIncarnation`, `TestNoStepOfAMoveGivesARackTheMajority`.
