# `rolling-restart` undrained a node that an operator had drained meanwhile

**Found by:** a model that had not written the code, reading the operator's tools. Another reproduced it on real processes.

**Symptom:** Node 2 was drained during the restart of node 1, and was active after the run. Likewise, a node that was undrained meanwhile stayed drained.

**Cause:** The nodes that stay drained were listed once, before the confirmation prompt.

**Fix:** The list is updated for each step's nodes just before that step, in the same write of the state file as the end of the previous step.

**Cost and limits:** One more listing of the nodes per step. From then on, the run owns the drain of those nodes: an operator's drain during their own step changes nothing, and ends with it.

**Test:** `TestRollingRestartKeepsDrainsAndUndrainsFromBeforeANodesStep`.
