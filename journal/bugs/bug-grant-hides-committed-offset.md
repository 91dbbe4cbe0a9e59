# A grant during OffsetFetch hides a committed offset

**Found by:** a model that had not written the code, testing the Kafka server with changing rights. Release 0.3.0 passed the same script.

**Symptom:** A client that repeated OffsetFetch while its user got the `consume` right on a topic received offset -1 without an error in
about 20 of 30 grants. A consumer then applies `auto.offset.reset`, and skips or rereads records.

**Cause:** `FetchOffsets` checked each topic twice on the live catalog, and waited for a confirmation in between. The first check dropped the
offset, and the second chose the error code.

**Fix:** A denial holds for the rest of the request. The second check remains, so a revocation still takes effect. The other Kafka handlers
check a right once, or take their whole answer from the last check.

**Cost:** That request gets the denial, as it would have a moment earlier.

**Test:** `TestRightChangeDuringOffsetFetchDoesNotHideACommit`.

**The same mistake elsewhere:** A restored consumer group with a wildcard fallback offset chose that fallback on one catalog and confirmed it on a later one.
If the coordinator had not yet seen the topic's deletion and re-creation, the fallback displaced the new topic's commit and was then dropped. Such a
commit now takes precedence. It was found by reading, and shown only by `TestWildcardFallbackOnAnOutdatedCatalogDoesNotHideACommit`.
