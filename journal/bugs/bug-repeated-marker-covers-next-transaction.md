# A repeated marker covered the records of the next transaction

**Found by** a model that had not written the code, testing storage and recoveries.

**How it showed.** A producer began a transaction while the markers of its previous one were pending, and all nodes were killed within a second. A partition lost the first marker and the entry that opened the second transaction.
After `group recover`, committed reads returned a record of the second although it was aborted. With the outcomes reversed, its commit succeeded and that record stayed hidden.

**Cause.** The coordinator had stored the second transaction beside the pending markers. It then let partitions open it, but stored the markers' completion only a second later.
Its successor found them pending, concluded that the second transaction had no records, and so let the repeated marker cover everything.

**Fix.** A coordinator that loads such a record assumes that the second transaction may have records (`state.mayMarkersBeWritten`).

- A commit then covers only the records before the first lost range, and the others pass to the second transaction.
- An abort marker across a lost range asks the coordinator too, which first fences the producer. It cannot abort the second transaction yet, because that must follow the very marker that is asking.
- An operator's abort waits for those markers. It used to report success without aborting anything.
- Markers that are pending for 250 ms, as during an outage of their partition, store a promise that the next transaction opens only after their completion has committed. A later coordinator then knows that they are really pending.

**A failed attempt.** Storing every completion before the next transaction opens is exact, and passed the finder's script. But it adds a commit to each transaction of a producer without pauses:
`TestTransactionTakesLessThanFourAppends` measured 4.63 times an append.

**Cost.** Tag 6 of a transaction's record, from cluster version 6, and two more writes after late markers. After a recovery, a producer may get `PRODUCER_FENCED`.
If the coordinator fails within 250 ms of a commit whose marker is unwritten, and a recovery loses a range inside that transaction, its later records there share the next transaction's outcome. That history leaves the same bytes as the one above.

**Tests.** `TestRepeatedMarkerCoversNoRecordOfTheNextTransaction` on real processes, `TestInheritedMarkersVouchForNoRecordOfTheNextTransaction`, `TestLateMarkersHoldTheNextTransactionUntilTheirCompletionIsStored`.
