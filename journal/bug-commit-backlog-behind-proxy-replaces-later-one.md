# Behind the proxy, a dead consumer's commits replaced its successor's

**Found by:** a model that had not written the code, testing the front ends. Release 0.3.0 shows it too.

**Symptom:** A librdkafka consumer with `assign()` sent 50,000 asynchronous commits and exited. They replaced its successor's acknowledged
commit in 11 of 11 runs.

**Cause:** The commits filled the node's receive window, so the proxy's close waited behind them. The connection looked open, and
[each commit got a new arrival sequence](bug-pipelined-commits-replace-later-one.md).

**Failed attempts:** HAProxy's `abortonclose`, `nolinger`, and timeouts for half-closed connections.

**Fix:** If 16 KiB are unread behind a commit without a generation, the connection's commits keep that commit's sequence until no input is unread.
They skip each offset that another connection has changed meanwhile. The successor's commit stayed in 12 of 12 runs, down to 500 kbit/s.

**Cost:** One `recv` per commit without a generation. A live client with such a backlog gets `REBALANCE_IN_PROGRESS` for the skipped offsets.
A retriable code would make it resend old commits behind newer ones.

**Still open:** Commits that a proxy or a link delays while the node's socket has no backlog. The node receives the same bytes at the same times
as from a live client that commits a lower offset, which it must accept. Members of a group are fenced by their generation.

**Tests:** `TestCommitBacklogDoesNotReplaceALaterCommit`, `TestCommitBacklogReplacesAnEarlierCommit`, and the expected failure
`TestCommitsDelayedByAProxyDoNotReplaceALaterCommit`.
