# `cert create` synced no file

**Found by:** a model that had not written the code, reading it.

**Symptom:** A power loss could have lost the authority's key after its certificates were distributed.

**Cause:** Files were written and renamed without a sync.

**Fix:** Each file and each new name is synced.

**Test:** `TestCreatedCertificatesAreDurable`.
