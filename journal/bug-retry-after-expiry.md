# A forgotten producer's retry is written twice

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** At cluster version 2, a retry after `producer.expiry` was stored again.

**Cause:** Without producer files, which 0.2.0 cannot read, expiry means forgetting.

**Fix:** Partial. Expired producers stay until the group's table or the node's producer memory is half full. Beyond
that, and above 1 GiB of producer files, they are still forgotten: bounded state cannot hold unboundedly many producers,
and the alternative is to refuse all new ones.

**Cost:** Idle producers take memory for longer.

**Test:** `TestExpiredProducerIsForgottenOnlyWhenItsTableFills`, whose second half is an expected failure.
