# The restore of one topic kept `/readyz` at 503

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** Every node that was to hold the topic was unready until the restore had finished, or was purged.

**Cause:** Readiness required each placed replica, and after a start a leader of each group. The hidden topic has neither until its upload has ended.

**Fix:** Readiness omits those groups by the rule that the cluster status already had, `Catalog.IsGroupOfRestoringTopic`. They count once the topic is visible. The restore
of a whole cluster still keeps its nodes unready.

**Cost:** An eviction no longer waits for such a restore, which may then have to be repeated.

**Test:** `TestNodeIsReadyDuringTheRestoreOfATopic`.
