# A retransmitted commit of a closed connection replaced a later one

**Found by:** a model that had not written the code, checking request histories. Release 0.3.0 shows it too.

**Symptom:** A subscribed consumer's packets were dropped for 7.5 s. It gave up a commit of 100, reconnected, and committed 200.
The kernel then retransmitted the first commit, and OffsetFetch returned 100 for 6 of 6 consumers, and for none after the fix.

**Cause:** The FIN [follows a retransmitted request by a round trip](bug-retransmitted-command-precedes-its-close.md), so the
connection looked open, and the commit got a new arrival sequence.

**Fix:** A commit calls `loop.WaitForDelayedClose`, without the shard's mutex, in two cases:

- Another connection has changed or deleted its offset since this connection's previous request.
- It lowers an offset that another connection has stored since this one was opened. This covers a commit that is retransmitted
  behind another request, such as a heartbeat.

If the connection is then closed, the commit and those behind it yield as [unread commits](bug-unread-commit-replaces-later-one.md) do.
Otherwise it is stored, so unlike [the rule for backlogs](bug-backlog-rule-refuses-live-commits.md), this refuses no live client.

**Cost:** 8 bytes per offset. Such a commit, and any that is ordered behind it, waits for two round trips plus 5 ms, at most 250 ms.
Connections that alternately commit one offset wait each time. An unacknowledged rewind of another connection's commit is skipped
if its own connection is older than that commit and closes.

**Still open:** The limits of the wait apply, as for commands. A retransmitted commit does not wait for a close if the later commit
is still being replicated, or if the coordinator has reloaded its offsets since. Behind another request, it can still undo a later
rewind or deletion.

**Test:** `TestRetransmittedCommitsDoNotUndoALaterChange`, `TestRetransmittedCommitBehindAnotherRequestDoesNotLowerALaterCommit`,
`TestCommitOfAnOpenConnectionIsStoredAndWaitsOnlyAfterAConflict`. Expected failure:
`TestRetransmittedCommitBehindAnotherRequestDoesNotUndoARewind`.
