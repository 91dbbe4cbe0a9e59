# After a lost abort marker, the next transaction committed without its intact records

**Found by** a model that had not written the code, testing the operator's tools after [the fix for lost commit markers](bug-lost-marker-hides-committed-transaction.md).

**How it showed.** A producer aborted a transaction and began another in two topics. `group recover` lost only the abort marker. The second transaction then committed, and its first record there stayed hidden.
In a variant, any older lost range in the partition hid a committed transaction whose marker was lost.

**Cause.** The repeated abort marker covered every record of the producer, and the coordinator did not know. A transaction whose opening entry was lost was aborted in the same way, in that partition alone.
The split after a lost commit marker distrusted all lost ranges, because the state did not say which of them follow the transaction's opening entry.

**Fix.**

- The recovery keeps the opening entries that follow a loss (`replica/salvaged_begins.go`). An intact one is an exact boundary, stored as the open transaction's *successor*. The leader ends the earlier transaction there, with either outcome.
- Without that boundary, the leader first has the coordinator abort the producer's ongoing transaction (`node/transactions/fence.go`). For a transaction without an ID it asks all coordinators, and commits if one is already sending that commit.
- The recovery lowers a transaction's first offset into a range that is lost after its opening entry. The split can then ignore all ranges before the first offset.
- The key index dropped a whole transaction that followed a lost abort marker, if it read them beyond the stable offset. It now drops only the earlier records.

| Rejected | Why |
|---|---|
| Split an abort at the last lost range | If the marker was lost with the log's end, that range lies inside the aborted transaction, and the next commit would reveal its records |
| Only abort the ongoing transaction | It may have committed during the outage, which needs no answer from the partition |
| Ignore the ranges before the first record, as the finder proposed | One of them may hold the whole committed transaction, so that the first record belongs to the next |

**A wrong guess.** The first test damaged only the opening entry. It shares a WAL write with the first batch, so that batch is lost too.
The first fence also took a restore for a loss, and aborted a live transaction at its first append to a restored topic (`TestTransactionAcrossARestoreOfItsTopicDoesNotCommit`).

**Cost.** State section 11, a second field of entry kind 17 and one peer call, all from cluster version 6. After a recovery, a transaction may be aborted that had no record there yet. One without an ID stays open until all 16 coordinators answer.

**Left.** A transaction that commits during the outage stays hidden in that partition if both its opening entry and the abort marker before it are lost.

**Tests.** `TestRecoveryHidesNoIntactRecordOfAnOpenTransactionThatCommits` on real processes, `TestIntactBeginSeparatesTheNextTransactionFromOneWithALostMarker`,
`TestSplitWithoutTheNextBeginCommitsOnlyWhatPrecedesTheLostMarker`, `TestLatestRecordIsFoundInATransactionThatFollowsALostAbortMarker`.
