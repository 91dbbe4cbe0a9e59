# Deleted topics kept their metric labels

**Found by:** a model that had not written the code, testing the monitoring.

**Symptom:** Until the purge, deleted topics took some of a node's 200 labels, so that a new topic was counted as `(other)`.

**Cause:** A deleted topic stays in the catalog under a hidden name, and its replicas' counters created a label of that name.

**Fix:** A hidden name gets no label. The counters are still tracked, so that an undeletion counts nothing twice.

**Test:** `TestDeletedTopicHasNoLabel`.
