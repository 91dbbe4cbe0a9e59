# Pipelined commits of a closed connection replaced a later one

**Found by** a model that had not written the code, testing [an earlier fix](bug-abandoned-commit-replaces-later-one.md). Release 0.3.0 shows it too.

**Symptom.** The coordinator had a round trip of 0.2 s to its peers. A client pipelined commits 8, 9 and 10, closed the connection, and
committed 11 on a new one. OffsetFetch then returned 9.

**Cause.** A connection's requests are served one at a time, so commit 9 reached the coordinator only after 8 was answered, and after 11.

**Fix.** Each commit has an arrival sequence, which stays in memory with its offset. If the client has closed the connection when a commit
finishes, the commits behind it inherit its sequence, and skip every offset with a higher one (`coordinator.CommitStream`).
Discarding them all would have lost the asynchronous commits of a consumer that exits.

**Cost and limits.** One `poll` per commit and 8 bytes per offset. Such an unacknowledged commit also yields to another connection's commit that
arrived between its predecessor and itself. Deletions needed [another fix](bug-pipelined-commits-undo-deletion.md). The fix does not apply if the close has not
reached the node. Commits behind other requests needed [a third fix](bug-commit-behind-other-request-replaces-later-one.md).
As before, a failed write of a response discards the unread commits.

**Tests.** `TestPipelinedCommitsOfAClosedConnectionDoNotReplaceALaterCommit`, `TestPipelinedCommitsOfAClosedConnectionAreStored`.
