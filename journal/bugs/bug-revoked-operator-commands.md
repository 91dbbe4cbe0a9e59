# A revoked operator changes the catalog

**Found by:** a model that had not written the code, testing the HTTP API.

**Symptom:** Through a node without a link to the metadata leader, a revoked user deleted a topic and granted `admin
''`.

**Cause:** Only the receiving node checked the right.

**Fix:** A command names its caller, with a digest of the credentials or the certificate's start, and the leader
authorizes it again.

**Cost:** A node of release 0.3.0 names no caller.

**Test:** `TestMetadataLeaderRefusesARevokedOperator`, `TestCommandOfARevokedCertificateIsRefused`.
