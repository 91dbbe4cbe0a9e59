# Pipelined commits of a closed connection undid a later deletion

**Found by** the author of [the fix for later commits](bug-pipelined-commits-replace-later-one.md), as its limit.

**Symptom.** A client pipelined three commits and closed the connection. OffsetDelete or DeleteGroups then succeeded on another connection,
and OffsetFetch returned the offset of the second commit.

**Cause.** Such a commit yields to a stored offset with a higher arrival sequence. A deletion left no sequence.

**Fix.** The coordinator remembers the arrival sequence of each deletion of an offset or a consumer group, even if the offset did not exist.

**Cost.** It keeps at most 1,024 of them, in under 1 MiB, and then only their highest sequence. If that happens while a closed connection still
has unread commits, these unacknowledged commits are skipped, whatever their consumer group. The other limits of the earlier fix remain.

**Tests.** `TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion`, `TestPipelinedCommitsOfAClosedConnectionDoNotRecreateADeletedGroup`,
`TestEvictedDeletionSupersedesOnlyEarlierCommits`.
