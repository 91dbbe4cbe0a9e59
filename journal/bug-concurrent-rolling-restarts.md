# Two rolling restarts stopped two racks

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** A second run from another account was accepted, and appends failed with `no_leader`.

**Cause:** The only lock was a file in one user's cache directory.

**Fix:** The setting `rolling.restart.owner` is a lock in the catalog, which the metadata leader refuses to replace. A
run confirms it before each `--exec`. It counts only during maintenance, so a value that a 0.3.0 leader leaves behind is
harmless. A file lock keeps `--resume` from running beside the first process. Nodes that someone else drains during a
run count as stopped.

**Cost and limits:** A run whose state file is lost needs `cluster config --unset maintenance`. A 0.3.0 metadata leader
has no lock: a run then refuses to start during maintenance, which misses two runs that were both planned before either
began. The 0.3.0 command takes no lock.

**Test:** `internal/cli/rollingrestart_lock_test.go`.
