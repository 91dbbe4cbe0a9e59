# An asynchronous commit is skipped if its consumer closes at once

**Found by:** a model that had not written the code, testing the [fix for retransmitted commits](bug-retransmitted-commit-replaces-later-one.md), whose cost it is.

**Symptom:** Another consumer commits a partition. A kafka-python consumer with `assign()` then calls `commit_async()` and `close()`. A rewind was skipped
in 12 of 12 runs, and an advance in 4 of 12. Release 0.3.0 stored both. Neither was acknowledged.

**Cause:** The node sees a conflicting commit followed by a close, exactly as for a retransmitted one.

**Not fixed:** Storing it would let an abandoned commit replace an acknowledged one, which is worse. docs/clients.md says to await the last commit.

**Tests:** Those of that fix require this behaviour.
