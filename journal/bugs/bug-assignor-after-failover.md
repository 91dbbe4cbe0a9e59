# A group's second assignor is refused after a change of coordinator

**Found by:** a model that had not written the code, testing consumer groups.

**Symptom:** A consumer that offered only `cooperative-sticky` exited with `INCONSISTENT_GROUP_PROTOCOL`, although every
member supported it.

**Cause:** The stored state has only the chosen protocol, and the new coordinator took that for each member's whole
list.

**Fix:** If the answer depends on a loaded member's list, the coordinator starts a rebalance, in which the members send
their lists, and answers `COORDINATOR_LOAD_IN_PROGRESS` meanwhile. Storing the lists would not have covered state that
0.3.0 wrote.

**Cost:** A consumer with a wrong assignor causes one rebalance after a change of coordinator before it is refused.

**Test:** `TestSecondAssignorIsAcceptedAfterACoordinatorChange`.
