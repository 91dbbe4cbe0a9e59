# A delayed copy of an abandoned batch is written again

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After more than five abandoned batches, a late copy of one was stored twice.

**Cause:** The producer's state lists five.

**Fix:** While the list is full, every batch up to its highest sequence needs a resend, which a delayed copy never gets.
From cluster version 4, the list drops its lowest sequence instead of its oldest.

**Cost:** One retry [per connection](bug-refusals-after-abandoned-batches.md). The rule covers 65,536 sequences, because it applies again whenever they
wrap. Cluster version 2 stores no list.

**Test:** `TestDelayedCopyOfAnAbandonedBatchIsNotWrittenAfterManyReuses`. Expected failure:
`TestDelayedCopyOfAnAbandonedBatchIsNotWrittenAtClusterVersion2`.
