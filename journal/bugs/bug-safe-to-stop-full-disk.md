# `safe-to-stop` counted a voter with a full disk

**Found by** a model that had not written the code, testing maintenance with broken links and full disks.

**Symptom.** It answered YES, and appends failed once the node had stopped.

**Cause.** A full replica of an idle group is in step, which was all that the check asked.

**Fix.** Each node's report says whether its disk is full, failing or stalled. Such a node counts for no remaining majority.

**Cost.** Nodes of 0.3.0 do not report it, so the check is complete only once all nodes are upgraded.

**Test.** `TestSafeToStopNeedsVotersThatCanCommit`.
