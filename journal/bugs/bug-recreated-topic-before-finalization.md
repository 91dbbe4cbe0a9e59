# A recreated topic blocks producers before finalization

**Found by:** a model that had not written the code, testing upgrades.

**Symptom:** An idempotent producer hung on a sequence gap in a cluster of version 2.

**Cause:** The time of the name's release was recorded only from version 3 on.

**Fix:** It is always recorded. It is a key among the settings, which every release keeps without knowing it.

**Test:** `TestNameReleaseIsRecordedBeforeFinalization`.
