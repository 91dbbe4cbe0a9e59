# A topic's deletion failed a running backup

**Status:** fixed.

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** `backup create` failed after its timeout if a topic was deleted without `--purge` before its partitions were copied.

**Cause:** The copier took only a missing partition for a deletion. A topic that can be undeleted keeps its partitions, which refuse snapshots like a node whose catalog lags.

**Fix:** A partition of a hidden topic counts as deleted. The confirmed catalog at the end of the pass decides what the backup holds, so a topic that is undeleted meanwhile is copied after all.

**Cost:** None.

**Test:** `TestTopicThatCanBeUndeletedLeavesARunningBackup`.
