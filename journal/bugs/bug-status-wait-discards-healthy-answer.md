# `cluster status --wait` could fail at once

**Found by:** a model that had not written the code, testing the operator's tools. Release 0.3.0 shows it too.

**Symptom:** While replicas moved, `cluster status --wait 5m` exited with 2 after 0.06 s in 7 of 928 runs.

**Cause:** It discarded the healthy status that ended the wait and fetched another. A node is briefly unready while it becomes a voter.

**Fix:** It reports the status that ended the wait.

**Cost:** None.

**Test:** `TestStatusReportsTheHealthyAnswerThatEndedItsWait`.
