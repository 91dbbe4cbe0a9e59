# An ACL without `topic_prefix` applies to everything

**Found by:** a model that had not written the code, reading it.

**Symptom:** Omitting the field granted the right on the whole cluster.

**Cause:** An absent string decoded as the empty prefix.

**Fix:** The field is required.

**Test:** `TestAmbiguousRequestIsRefusedBeforeItReachesTheNode`.
