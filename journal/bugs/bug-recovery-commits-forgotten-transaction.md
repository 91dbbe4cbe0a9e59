# A recovery committed half of a transaction that was never committed

**Found by** a model that had not written the code, testing the operator's tools. Release 0.5.0 has it too.

**How it showed.** On a single node, four adjacent WAL pages were damaged: a commit marker, and the coordinator's records of the producer's next transaction. After the recoveries, committed reads returned that one's record in one of its two topics.

**Cause.** The recovered coordinator knew only the first transaction, and repeated its marker. In the partition that had lost the marker, it covered the later records too.

**Fix.** One rule now covers this and [the lost abort marker](bug-lost-marker-splits-next-transaction.md): after a loss, a marker covers only the records that the coordinator vouches for.
A leader does not write a commit marker across a lost range as it arrives, but asks for the outcome. A coordinator that has fenced the producer after a loss of its own
vouches for nothing beyond the first lost range, and the rest is aborted. An intact opening entry of the next transaction gives the exact boundary instead.

**Rejected.** Splitting at every lost range. A transaction that has merely lost a record, or lies around another producer's, would lose all its later ones.

**Cost.** If both the partition and the coordinator have lost records, the part of a committed transaction behind the lost range is hidden although it may have been its own. The two histories leave the same log and coordinator state.

**Tests.** `TestRecoveredCoordinatorVouchesForNoRecordAfterItsLastCommit`, `TestCommitCoversATransactionWithALostRangeInside`.
