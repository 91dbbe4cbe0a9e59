# A repeated marker covered the records of the next transaction

**Found by** a model that had not written the code, testing storage and recoveries.

**How it showed.** A producer began a transaction while the markers of its previous one were pending, and all nodes were killed within a second. A partition lost the first marker and the entry that opened the second transaction.
After `group recover`, committed reads returned a record of the second although it was aborted. With the outcomes reversed, its commit succeeded and that record stayed hidden.

**Cause.** The coordinator had stored the second transaction beside the pending markers. It then let partitions open it, but stored the markers' completion only a second later.
Its successor found them pending, concluded that the second transaction had no records, and so let the repeated marker cover everything.

**Fix.** If a transaction is ongoing, the last marker's completion is stored at once, and the requests that waited for the markers wait for that write too (`finishMarker`).

**Rejected.** Distrusting pending markers after an election. If they really are pending and a range inside the first transaction is lost, its later records would pass to the second, and be hidden by its abort. Without the write, the two histories leave the same bytes.

**Cost.** A transaction that begins before the previous one's markers are written waits for one more commit of its coordinator's group. That is the usual case for a producer without pauses: with one batch per transaction, four commits in sequence instead of three.

**Tests.** `TestNextTransactionOpensOnlyAfterTheCompletionOfTheMarkersIsStored`. The finder's script on real processes passes with both orders of the outcomes.
