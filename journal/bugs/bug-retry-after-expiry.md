# A forgotten producer's retry is written twice

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** At cluster version 2, a retry after `producer.expiry` was stored again.

**Cause:** Without producer files, which 0.2.0 cannot read, expiry means forgetting.

**Fix:** Partial. Expired producers stay until the group's table or the node's producer memory is half full. Beyond
that, and above 1 GiB of producer files, they are still forgotten: bounded state cannot hold unboundedly many producers,
and the alternative is to refuse all new ones.

No complete fix is possible. With bounded state, some forgotten producer that wrote a batch at sequence 0 leaves the same state as if it had
written only to other groups. Its next request is then a retry in one case and a first append in the other, with the same bytes. Writing it
duplicates, acknowledging it loses, and [refusing it](../producer-tables.md#a-retry-after-expiry) makes clients renumber it or fail. The log cannot
decide: it has no names, and the default retention removes a batch when its producer expires. While it still has a Kafka batch, finding
that none exists would take a scan of the whole log for each idle producer.

**Cost:** Idle producers take memory for longer.

**Test:** `TestExpiredProducerIsForgottenOnlyWhenItsTableFills`, whose second half is an expected failure.
