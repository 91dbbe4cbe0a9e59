# A retry is written twice after a revocation and a topic's growth

**Found by:** a model that had not written the code, testing the fixes of producers' retries.

**Symptom:** A re-created user's retry was stored again in its key's new partition.

**Cause:** The previous partition ignored released names.

**Fix:** It applies [the same rule](bug-released-name-false-duplicate.md) as an append.

**Cost:** That of the rule.

**Test:** `TestPreviousPartitionRefusesTheRetryOfARecreatedUser`.
