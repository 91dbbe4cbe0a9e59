# A group with a live leader was recovered

**Found by.** A model that had not written the code, testing membership changes.

**How it showed.** The answering node had no link to the leader and one follower. It recovered the group from the third voter, and
two running voters deleted acknowledged records.

**Cause.** The plan looked for a leader only among the nodes that answered. The source checked for one only if it had gaps to
fill.

**Fix.** Each node reports the leader that it is connected to. A leader that has not answered ends the plan, even with
`--abandon-nodes`. The source always checks again. A first version refused there for any known leader, and failed now and then: a
leader's own announcement briefly outlasts its stepdown. It now refuses only for a term that the plan did not see.

**Tests.** `TestRecoveryRefusesAGroupWhoseLeaderASurvivorReaches`, `TestSourceRefusesToRecoverAGroupWithALeader`.
