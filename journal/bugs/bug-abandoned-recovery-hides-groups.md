# The groups of an abandoned recovery are not listed as forgotten

**Found by:** a model that had not written the code, testing the fixes for recoveries.

**Symptom:** A node returned with a topic that it had created after its own, abandoned recovery of the metadata group. Until the next topic was created,
`group forgotten list` was empty, and `backup create` exited 0 without that topic.

**Cause:** A group counts as forgotten if its ID is from an earlier generation or a skipped range. Both recoveries had one generation, and only an assignment records a skipped range.

**Fix:** The node's return [starts the next generation](bug-abandoned-catalog-outranks-settings.md).

**Cost:** None beyond that fix.

**Test:** `TestGroupsOfAnAbandonedCatalogAreForgottenWithoutACommand`.
