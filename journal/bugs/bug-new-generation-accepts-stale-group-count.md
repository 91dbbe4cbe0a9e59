# A new catalog generation accepted an outdated group count

**Found by:** a model that had not written the code, testing [the fix for abandoned catalogs](bug-abandoned-catalog-outranks-settings.md). Release 0.3.0 shows it after a recovery.

**Symptom:** A node missed a topic's growth and the start of a generation. The named retries that it forwarded on its return were written again, to the old partition.

**Cause:** The leader pairs a request's group count with its own catalog's generation, so that a recovered catalog can have fewer groups.
In a new generation, any count outranked the stored one.

**Fix:** A count that is below both the stored one and that of the leader's catalog is outdated in every generation.

**Cost:** None.

**Test:** `TestGroupCountIsOrderedWithAppendsAndSurvivesABase`.
