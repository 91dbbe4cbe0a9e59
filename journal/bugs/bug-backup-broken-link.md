# One broken link failed backups and restores

**Found by.** A model that had not written the code, testing backups.

**How it showed.** With no link between the contacted node and a leader, `create` failed with "the group has no leader" and `restore`
with "lacks a leader or a voter". Through the third node, `restore` never returned.

**Cause.** Both commands took one node's view of a group for the truth. The restore also waited for every voter to be in step,
which one that cannot hear its leader never is, although it backfills from the others.

**Fix.** If the contacted node knows no leader or lacks a report, the commands ask the voters themselves. A restored group is complete
once it has a leader, and each voter reports no gap and a log that reaches the backup's end.

**Cost.** A paused voter delays each such attempt by up to 6 s. A restore that lacks one of five voters now fails after `--timeout`, as with three.

**Tests.** `TestLeaderBehindABrokenLinkIsFound`, `TestRestoreChecksEveryVoterAcrossABrokenLink`.
