# A recovery that lost a commit marker hid the transaction's intact records

**Found by.** The project's own documents admitted it; a model that had not written the code reproduced it.

**How it showed.** After `group recover`, a committed transaction counted as aborted in that partition once its producer had begun another. So did the next one, if it was still open.

**Cause.** The marker was the only copy of the outcome, because the coordinator kept only the last. Without the marker, a partition also could not tell where the next transaction began.
The next transaction's first batch or marker aborted the open one without asking anybody.

**Fix.** The outcome now has two more sources, both from cluster version 6.

- **Each marker has the distance to the partition's previous abort.** If the producer's next intact marker shows no abort since a transaction began, the lost marker was a commit. The recovery's scan, the rebuild of a lost page and the key index use that proof.
- **The coordinator keeps its latest run of commits,** as two serial numbers. A leader asks for an open earlier transaction before it takes the next one's batch or marker.
  If later records may have joined it, one entry commits those before every lost range, and passes the rest to the ongoing transaction, or to an abort (`replica/lost_commit.go`).

| Rejected | Why |
|---|---|
| A history of outcomes per transactional ID | Unbounded, and the scan does not know the serial number of a transaction whose first entry is lost |
| Wait for the next transaction, and give both its outcome | Its abort would hide the committed one |
| Read the transaction's other partitions | A marker does not name them, and there may be none |

**A wrong guess.** The split first distrusted any offset that a recovery may have given up without listing it. Every recovery from a damaged WAL marks its whole log that way, so nothing was committed.
An unlisted range needs an earlier repair of a gap within that transaction, whose own entry is then lost too.

**Cost.** About 4 bytes per marker, and up to 12 per coordinator record. After such a recovery, the producer's first batch is repeated once.

**Later.** Only one number in each place stood for the history, so [one later abort hid the transaction](bug-later-abort-hides-commit-with-lost-marker.md).

**Tests.** `TestRecoveryThatLosesAMarkerKeepsTheOutcomeOfEachTransaction` on real processes, `TestLaterMarkerTellsTheOutcomeOfALostOne`, `TestSplitCommitsOnlyTheRecordsBeforeEveryLostRange`, `TestCoordinatorKnowsItsLatestRunsOfCommits`.
