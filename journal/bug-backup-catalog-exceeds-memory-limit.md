# A backup of many users took a node above its memory limit

**Found by.** A model that had not written the code, testing large clusters.

**How it showed.** With 300,000 users and a `memory-limit` of 512 MiB, `backup create` raised a node's peak RSS from about 410 to 907 MiB.
Release 0.3.0 has the bug too.

**Cause.** The node encoded the whole catalog into a growing buffer, and copied that into a second one, before it sent the response.

**Fix.** Users and ACLs are encoded one at a time, through a buffer of 64 KiB. The peak is 466 MiB.

**Cost.** An encoding error would show as incomplete JSON instead of an error status.

**Remaining.** `BuildExport` still decodes all users for each request, outside any budget.

**Test.** `TestBackupCatalogIsEncodedIncrementally`.
