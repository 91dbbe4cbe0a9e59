# After a recovery, the next transaction's commit revealed an aborted one

**Found by** a model that had not written the code, testing storage and recoveries. [The fence after a lost marker](bug-lost-marker-splits-next-transaction.md) had caused it, and no release has it.

**How it showed.** A producer of transaction protocol version 1 aborted one transaction, and committed the next while the partition was down. The recovered log ended inside the first, and lacked its opening entry. Committed reads returned its records.

**Cause.** A transaction without an ID was committed if a coordinator was sending that partition a commit marker of the same producer and epoch. A loss at the log's end leaves no lost range, so the records could be of any transaction in that epoch.

**Fix.** The coordinator vouches for them only if every transaction of the epoch has committed, which its record now says. With protocol version 2, each transaction has its own epoch.

A second such model then showed the same with the *next* transaction: a coordinator that had [inherited pending markers](bug-repeated-marker-covers-next-transaction.md) vouched for the epoch while it aborted the ongoing transaction, whose records those were.
It now vouches for no epoch in which the ongoing transaction may have records there (`TestRepeatedMarkerCoversNoRecordOfTheNextTransaction`, with the marker intact).

**Rejected.** Never committing such a transaction: it would hide the intact records of every producer that commits during the outage.

**Cost.** One byte in tag 4 of a transaction's record. After an abort in the same epoch, the intact records of a transaction that commits during the outage stay hidden if its opening entry is lost.
The coordinator knows no sequence numbers, so it sees the same as in the history above.

**Tests.** `TestCommitDuringAnOutageRevealsNoEarlierAbortedRecord` on real processes, `TestCoordinatorKnowsWhetherAnEpochHasAnAbort`.
