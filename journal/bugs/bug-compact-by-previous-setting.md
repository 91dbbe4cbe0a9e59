# `topic compact` uses the previous retained size

**Found by:** a model that had not written the code, testing membership changes.

**Symptom:** Records within the newly raised `compaction.retain.bytes` were compacted.

**Cause:** The command line read the setting from a node's old catalog, and sent it as if the operator had chosen it.

**Fix:** It sends no size by default. The node confirms its catalog, and each group's leader takes the larger of that
setting and the one in its log.

**Test:** `TestTopicCommandsSendWhatTheOperatorMeant`.
