# A backup of many users took a node above its memory limit

**Found by.** A model that had not written the code, testing large clusters.

**How it showed.** With 300,000 users and a `memory-limit` of 512 MiB, `backup create` raised a node's peak RSS from about 410 to 907 MiB.
Release 0.3.0 has the bug too.

**Cause.** The node decoded all users, encoded the whole catalog into a growing buffer, and copied that into a second one, before it sent the response.

**Fix.** Users are decoded, and users and ACLs encoded, one at a time, through a buffer of 64 KiB. Streaming only the encoding was not enough:
450,000 users still took 621 MiB, and now take 426 MiB.

**Cost.** An encoding error would show as incomplete JSON instead of an error status.

**Test.** `TestBackupCatalogIsEncodedIncrementally`.
