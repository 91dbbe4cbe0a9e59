# `node drain` printed "Drained" when no leader had answered

**Found by** a model that had not written the code, testing maintenance with broken links and full disks.

**Symptom.** Through a node that could not reach the drained one, the command succeeded at once while that node still led groups.

**Cause.** A group without a report of its leader counted as led by another node.

**Fix.** Such groups are counted as unknown unless every selected node has answered itself, and the command waits for them.

**Cost.** The drain of a dead node waits while one of its groups has no leader.

**Test.** `TestSilentNodeMayStillLead`.
