# Behind the proxy, a dead consumer's commits replace its successor's (open)

**Found by:** a model that had not written the code, testing the front ends. Release 0.3.0 shows it too.

**Symptom:** A librdkafka consumer with `assign()` sent 50,000 asynchronous commits and exited. They replaced its successor's acknowledged
commit in 11 of 11 runs.

**Cause:** The commits filled the node's receive window, so the proxy's close waited behind them. The connection looked open, and
[each commit got a new arrival sequence](bug-pipelined-commits-replace-later-one.md).

**Failed attempts:**

- HAProxy's `abortonclose`, `nolinger`, and timeouts for half-closed connections had no effect.
- With 16 KiB unread behind a commit without a generation, the connection's commits kept that commit's sequence until no input was unread (674d8073).
  The successor's commit stayed in 12 of 12 runs, but [live clients' commits were refused](bug-backlog-rule-refuses-live-commits.md), so that was undone.

**Still open:** The node receives the same bytes at the same times as from a live client that commits a lower offset, which it must accept.
Members of a group are fenced by their generation.

**Tests:** `TestCommitBacklogReplacesAnEarlierCommit`, and the expected failure `TestCommitsDelayedByAProxyDoNotReplaceALaterCommit`.
