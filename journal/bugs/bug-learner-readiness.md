# `/readyz` ignored a metadata learner that was behind

**Found by:** a model that had not written the code, reading it.

**Symptom:** The node was ready.

**Cause:** Only placed voters were counted.

**Fix:** A learner that knows a leader must be in step.

**Test:** `TestMetadataLearnerIsReadyOnlyInStep`.
