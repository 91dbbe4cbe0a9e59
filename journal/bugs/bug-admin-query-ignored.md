# The admin API ignores unknown query parameters

**Found by:** a model that had not written the code, reading it.

**Symptom:** `DELETE ...?dry_run=true` deleted the topic.

**Cause:** Only bodies were validated.

**Fix:** An unknown or repeated parameter gets 400.

**Test:** `TestAmbiguousRequestIsRefusedBeforeItReachesTheNode`.
