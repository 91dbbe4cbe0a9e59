# Bulk topic changes timed out half applied

**Found by:** a model that had not written the code, testing clients.

**Symptom:** CreatePartitions for 100 topics and AlterConfigs for 240 timed out, unlike in 0.3.0. DeleteTopics for 240 did so in both.

**Cause:** The topics ran one at a time under one deadline, and each command waits for the topic's groups.

**Fix:** Up to 16 topics of a request run concurrently. Entries with the same name keep their order.

**Cost:** Different topics of one request are changed in any order.

**Test:** `TestBulkChangesOverlapAcrossTopicsAndKeepTheirOrderWithinOne`.
