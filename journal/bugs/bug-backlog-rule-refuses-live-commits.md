# A rule for backlogged commits refused those of live clients

**Found by:** a model that had not written the code, testing an [attempted fix](bug-commit-backlog-behind-proxy-replaces-later-one.md). No release has it.

**Symptom:** Workers that shared one admin client each deleted a consumer group and then committed; 34 to 95% got `REBALANCE_IN_PROGRESS`.
A consumer with 400 commits in flight had all of them refused after one commit from another connection.

**Cause:** A backlog lasted until the socket was empty, so it also covered requests that were sent after the other change.

**Fix:** The rule was removed. A bound on the backlog's bytes would only shorten the refusals, and the bug that the rule addressed needs tens of thousands of unanswered commits.

**Cost:** That bug is open again.
