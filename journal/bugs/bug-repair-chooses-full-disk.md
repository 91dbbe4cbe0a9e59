# A repair chose a full disk as its receiver

**Found by:** a model that had not written the code, testing replica moves.

**Symptom:** With one of five nodes dead and another full, a group stayed one failure from losing its quorum, although a third node had space. A decommission stalled likewise.

**Cause:** `getRepairCost` ignored `View.FailedNodes`. So did balancing by bytes.

**Fix:** A node that is stopping, or whose disk is full or has failed, is a repair's last choice. Balancing by bytes does not choose it. It has no cost.

**Open:** A move keeps its receiver if that fills afterwards, or was the only candidate. Choosing again is not safe without the replica's size: if the copy itself fills each receiver, it would repeat without end. Free space on the receiver, or decommission it.

**Test:** `TestRepairChoosesAFailedReceiverLast`, `TestByteBalancingMovesNoReplicaToAFailedNode`. `TestMoveReplacesAReceiverThatFailsAfterItWasChosen` is expected to fail.
