# An abandoned node deleted the only copy of acknowledged records

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, a node that had quarantined its data before it was abandoned returned, and kept nothing.

**Cause.** A majority of the recovered group released the quarantine, although its log lacked those records.

**Fix.** A quarantined copy of an earlier generation is first compared with the recovered log. What that lacks is saved in `displaced/`.
Moving the whole store, the first attempt, made the node fetch the shared records again; only a node without a replica does that.

**Regression.** Another model measured 8,787 MiB of reads for a quarantine of 179 MiB: its WAL was replayed for every group that had ever been
restored or recovered. One pass now finds the older copies (`TestQuarantineAfterARecoveryDoesNotReplayItsWALForEachGroup`).
That model also noticed that a passing read error made a copy look empty. Reads are now retried for ten minutes.
Segments of which the WAL has no record are dated by the term of their last batch.

**Cost.** A node that missed recoveries replays its quarantined WAL for each of those groups, and needs space for the saved records.

**A leader's gap.** If only a gap was given up, its abandoned holder saw an ordinary removal, and deleted its replica or its quarantine.
That removal now skips 256 replica IDs, which every later membership shows. Announcing the lost ranges would have needed a finalized upgrade.
A replica that is removed for another reason while it misses the skip is kept needlessly.

**Tests.** `TestQuarantinedCopyOfAnAbandonedNodeIsKeptIfItHasOtherRecords`. `TestAbandonedHolderOfALeadersGapKeepsItsReplica`.
