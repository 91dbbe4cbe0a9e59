# Two rolling restarts stopped two racks

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** A second run from another account was accepted, and appends failed with `no_leader`.

**Cause:** The only lock was a file in one user's cache directory.

**Fix:** The setting `rolling.restart.owner` is a lock in the catalog, which the metadata leader refuses to replace. A
run confirms it before each `--exec`. It counts only during maintenance, so a value that a 0.3.0 leader leaves behind is
harmless. A file lock keeps `--resume` from running beside the first process. Nodes that someone else drains during a
run count as stopped.

**Cost and limits:** A run whose state file is lost needs `cluster config --unset maintenance`. A 0.3.0 metadata leader
has no lock: a run then refuses to start during maintenance, which it reads again after the planning and the
confirmation. The 0.3.0 command takes no lock.

**Still open:** Under that leader, two runs both pass if each reads the setting before the other's write commits
(`TestSimultaneousRunsExcludeEachOtherUnderAnOldLeader`). The release changes settings unconditionally, and has none that can hold
a run's name for reading back. A topic or user as the lock was rejected without an attempt: clients and backups would see it.

**Related lead:** `finalize-upgrade` can pass while a node that has just stopped still counts as running. If that node is then
rolled back, its peers refuse it and the status names the versions, as after any rollback that follows a finalization. In one
such run under load, no append was lost, and the node rejoined with the new release.

**Test:** `internal/cli/rollingrestart_lock_test.go`.
