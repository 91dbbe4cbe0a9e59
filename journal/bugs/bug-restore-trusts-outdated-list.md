# A restore succeeded while one replica held the data

**Status:** fixed.

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** During `backup restore --topic`, the first server restarted, and the next was cut off from its peers. The command exited with 0 while two of three voters lacked most records.

**Cause:** The wait checked the partitions that a server listed. An outdated catalog listed none of the restored ones, so nothing was left to wait for.

**Fix:** The wait ends only once it has seen each partition of the restore complete. An unlisted one is a transient error.

**Cost:** A restore fails after `--timeout` if it reaches only such a server, or if its topic is purged meanwhile. A repetition continues it.

**Test:** `TestRestoreWaitsForAGroupThatAnOutdatedCatalogLacks`.
