# A restarted leader confirms the delete policy before its followers' passes end

**Found by** a model that had not written the code, testing the fixes for changed compaction settings. No release had the bug.

**Symptom.** A node restarted and became leader while `topic alter` waited. The command succeeded, and the other replicas then compacted 100 records of one key to 1.

**Cause.** Queued passes outlast the compact policy, and the command waits for them. A leader whose process never saw that policy
does not check its followers (`HasFinishedPreviousPasses`).

**Fix.** A command that sets a policy without `compact` also asks each in-step follower whether it still has a pass to run. The request is the existing one.

**Rejected.** Waiting for a minute after the leader's start. A pass can be queued for longer, which also defeated a leader that had not restarted.

**Cost.** One call per follower. A follower that has just failed delays the command until it is out of step. The restarted replica kept
its extra records until [a later fix](bug-restarted-replica-skips-compaction.md).

A follower of debff7f never confirms, because it cannot tell whether it has a pass left. A model that had not written the fix found that, testing upgrades.
Taking its silence for a confirmation would bring the loss back, so the outcome stays unknown until that node is upgraded.

**Tests.** `TestRestartedLeaderWaitsForItsFollowersPasses`, `TestDeletePolicyWaitsForAFollowersPassOfOverAMinute`.
