# A leader acknowledges a retry without a majority

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** The cut-off leader of a deleted topic acknowledged an append that was meant for the recreated topic.

**Cause:** A duplicate commits nothing, so nothing confirmed the leader.

**Fix:** The answer waits for a round of heartbeats, as a linearizable read does.

**Cost:** One round trip per duplicate.

**Test:** `TestIsolatedLeaderAcknowledgesNoRetry`.
