# Decommissioning and `safe-to-stop` ignored forgotten groups

**Found by:** a model that had not written the code, reading it.

**Symptom:** A node with such replicas could be retired without a word.

**Cause:** Both looked only at the catalog.

**Fix:** A decommissioning of a live holder is refused until the groups are adopted or deleted. Stopping all holders is
unsafe.

**Cost and limits:** One more call to each node after a metadata recovery. Any holder counts, even with gaps.

**Test:** `TestForgottenGroupsKeepTheirNodes`.
