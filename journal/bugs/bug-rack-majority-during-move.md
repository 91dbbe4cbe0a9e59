# A rack held a majority during moves

**Found by:** a model that had not written the code, testing membership changes.

**Symptom:** With two nodes replaced at once, the loss of one rack stopped a group. The status had no warning.

**Cause:** The first learner to catch up replaced the first outgoing voter, whatever its rack. The status checked racks
only for groups that were not moving.

**Fix:** Voters of an overfull rack leave first, even before dead ones. A step waits if it would depend more on one rack
than both the present and the placed voters do. The status checks every group.

**Cost and limits:** A growing group may wait for its slowest learner. A dead voter stays until its own rack's
replacement is in step.

**Test:** `TestNoStepOfAMoveGivesARackTheMajority`, `TestMoveHidesNoRackMajorityAndNoOtherReasonForUnreadiness`.
