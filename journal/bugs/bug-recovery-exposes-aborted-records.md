# Recoveries exposed aborted records, and unfenced a producer

**Found by.** A model that had not written the code, testing the operator's tools. Each repeated on processes, and passed without its trigger.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `group recover` without any flag filled a gap of a compacted partition from its WAL. An aborted value then replaced the committed one for good | Below the purge point the index of aborted transactions is dropped, and the fill had their records | A fill omits the aborted batches below that point. The copy's own markers decide, through the search that rebuilds a lost page | `TestFillBelowThePurgePointOmitsAbortedRecords` |
| One lost marker made 256 aborted transactions visible | That marker had a page of the index. The next page replaced all earlier entries, although it listed only its own | A page that lacks an entry which it would replace is ignored. Without a recovery, a page always lists them all, so the apply rule is unchanged | `TestPageAfterALostOneKeepsTheEarlierTransactions` |
| A recovery committed an open transaction, which its producer then aborted | The previous transaction's marker was lost, so both counted as one, and the coordinator answered "commit" for the first | The coordinator says whether a later transaction has begun. A group with lost ranges then aborts | `TestRecoveryThatLosesAMarkerKeepsTheOutcomeOfEachTransaction` |
| A second recovery showed aborted records before a range that the first had given up | The scan took that range's empty block for a compaction point | It uses the point of real passes | `TestAbandonedRangeIsNoCompactionPointForTheTransactionsBeforeIt` |
| After a gap in `__transaction_state` was given up, a fenced producer committed half a transaction | The load fenced only the IDs from before a new generation, and a gap repair starts none | It fences every ID whose record precedes any loss | `TestGapInACoordinatorsLogFencesTheProducersBeforeIt` |

A committed transaction that follows a lost marker now stays visible too, because its marker names its first offset: `TestLostMarkerDoesNotHideTheNextCommittedTransaction`.

**A wrong guess.** The third fix assumed that a next transaction begins only after all markers. The coordinator accepts it earlier, and only the groups wait. `get` then missed an acknowledged commit, which the next tester found.
The new answer now also requires that no marker is pending: `TestCommitWithPendingMarkersIsAPlainCommitAlthoughTheNextTransactionHasBegun`.

## Rejected

- Treating every fill below the purge point as stale. The operator could then only give up intact records, or accept aborted ones.
- Aborting every open transaction that spans a gap. One that is really still ongoing would lose its earlier records and then commit.

## Cost

After a lost page, the index keeps all later entries in its state until the recovered leader has written new pages.
A fill from a copy that ends before a transaction's marker and before the purge point omits that transaction.

These fixes left a committed transaction hidden if its own marker was lost. That has [its own entry](bug-lost-marker-hides-committed-transaction.md).
