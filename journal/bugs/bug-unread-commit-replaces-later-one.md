# An unread commit of a closed connection replaced a later one

**Found by** a model that had not written the code, testing [an earlier fix](bug-abandoned-commit-replaces-later-one.md). Release 0.3.0 shows it too.

**Symptom.** While the coordinator was paused, a client sent a commit, closed the connection, and committed on another one.
The second commit was acknowledged, but OffsetFetch returned the first in 26 of 48 runs, and in none after the fix.

**Cause.** The server looked for the close only after a request, so the first unread commit always got a new arrival sequence.

**Fix.** A connection takes a sequence only if it is still open after the allocation, and a commit or deletion looks for the close after it
has entered the write order. A new connection starts with the last sequence at which the listener's queue was empty (`kafka/accept_queue.go`).
A commit that is followed by a close is still stored if no other connection has changed that offset: in 40 of 40 runs, as before.

**Failed attempt.** At first a deletion had a later sequence than its own connection, and so superseded that connection's last commit.

**Cost and limits.** One file descriptor, about two `poll` calls per accepted connection, and one more per commit. A commit whose connection is closed
before it is read yields to every other connection's change of that offset since the previous request of its own, even to one that came first.
A client that closes only its output counts as having abandoned its commits. The fix does not apply if the close has not reached the node.

**Tests.** `TestUnreadCommitOfAClosedConnectionDoesNotReplaceALaterCommit`, `TestUnreadCommitOfAClosedConnectionFollowsEarlierChanges`,
`TestCloseBeforeTheRegistrationOfAnOffsetDeletionCancelsIt`.

## The second fix

The first was removed with [the waits for a close](../command-versions.md#offset-commits), because it also skipped an asynchronous commit that was sent *after* another consumer's, just before its consumer exited.
The two were thought to look the same. They differ in when the bytes reached the host, and Linux keeps that for each socket (`tcpi_last_data_recv`, which a close does not change).

A commit whose connection is closed when it is read now yields to a commit that was read from an open connection over 50 ms after its own arrival. Both were then outstanding at once, so either order is linearizable.
It never yields to its own connection, and nothing waits (`kafka/commit_arrival.go`). The tolerance covers the kernel's coarse clock.

**Cost.** One `poll` per commit, one `getsockopt` per abandoned one, and 8 bytes of memory per offset.

**Left.** A commit that the network or a proxy still holds, one that has waited for under 50 ms, and macOS.

**Tests.** The first of those above, `TestPipelinedCommitsOfAClosedConnectionDoNotReplaceALaterCommit`, `TestCommitBehindAnotherRequestOfAClosedConnectionYieldsOnlyToALaterCommit` (both had demanded the older offset),
and `TestAbandonedCommitReplacesTheEarlierOneOfItsOwnConnection`.

## Deletions

A model that reviewed the reversed tests found that such a commit still undid a later OffsetDelete or DeleteGroups, which release 0.4.0 had prevented. The same arrival time decides that.
Each offsets partition now remembers when it read its latest deletions, up to 1,024 requests with 32,768 offsets, and always the last one whole. The first version kept only 1,024 offsets of a larger request, and forgot all when it had no room. A commit never yields to a deletion of its own connection.

**Tests.** `TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion`, `TestPipelinedCommitsOfAClosedConnectionDoNotUndoALargeDeletion`, `TestPipelinedCommitsOfAClosedConnectionDoNotRecreateADeletedGroup`, `TestAbandonedCommitFollowsADeletionOfItsOwnConnection`.
