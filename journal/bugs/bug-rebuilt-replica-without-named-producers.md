# A recovery from a freshly rebuilt replica forgot named producers

**Found by:** the model that fixed the salvage of independent recoveries, running its reproduction with a sole survivor.

**Symptom:** A node's replica was rebuilt, and seconds later its WAL lost the new base record. A recovery from that node alone kept the backfilled records,
but wrote the retries of their named appends again.

**Cause:** A replica [saves `named-producers` when it gets a gap](bug-backfill-without-named-producers.md). `RefreshFromStore` reported only a gap that
appeared during its own call with an open store. A new replica can have its gap before that, so the file waited for the periodic sync, 30 s later.

**Fix:** The store manager remembers whether it has reported the current gap, and otherwise reports it at the next refresh.

**Cost:** One sync for each replica that has a gap when its store opens, if its group has named producers or was recovered.

**Test:** `TestRecoveryFromARebuiltReplicaKeepsNamedProducers`.
