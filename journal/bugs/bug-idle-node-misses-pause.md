# An idle node does not notice that it was paused

**Found by:** the model that fixed [a resumed follower's reads](bug-resumed-follower-in-step.md), when its first attempt
failed.

**Symptom:** In a test, a node that had been paused for 2 s started no check of its catalog. It was not reproduced on
real processes.

**Cause:** The first frame after the pause ended the idle state and rescheduled the overdue tick, which erased the
tick's lateness.

**Fix:** An overdue tick is not rescheduled.

**Cost:** None.

**Test:** `TestIdleNodeChecksItsCatalogAfterAPause`.
