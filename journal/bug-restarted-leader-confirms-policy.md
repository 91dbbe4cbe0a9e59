# A restarted leader confirms the delete policy before its followers' passes end

**Found by** a model that had not written the code, testing the fixes for changed compaction settings. The bug is open, and 0.3.0 passes the same run.

**Symptom.** A node restarted and became leader while `topic alter` waited. The command succeeded, and the other replicas then compacted 100 records of one key to 1.

**Cause.** Queued passes outlast the compact policy, and the command waits for them. A leader whose process never saw that policy
does not check its followers (`HasFinishedPreviousPasses`).

**Not tried.** Such a leader could wait for followers that are behind the committed target, for a minute after its start.

**Test.** `TestRestartedLeaderWaitsForItsFollowersPasses`, an expected failure.
