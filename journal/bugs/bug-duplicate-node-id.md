# A new server with a member's ID replaced it

**Found by:** a model that had not written the code, reading it.

**Symptom:** It appeared in no status, and took over at the member's next restart.

**Cause:** It was refused only while the member was connected.

**Fix:** A process without a cluster that has run beside the member for 10 s stays refused until it restarts, and the
refusing node reports a problem.

**Cost and limits:** See the [second fix](bug-duplicate-node-id-forgotten.md). A replacement that
is started too early needs a restart.

**Test:** `TestNewServerWithARunningNodesIDDoesNotReplaceIt`.
