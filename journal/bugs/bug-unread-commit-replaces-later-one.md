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
