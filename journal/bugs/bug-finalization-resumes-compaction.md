# Finalization resumed the compaction of a topic with the delete policy

**Found by** a model that had not written the code, testing [another fix](bug-queued-pass-in-mixed-cluster.md). No release had the bug.

**Symptom.** A topic's policy was changed to `delete` while passes were queued. After `finalize-upgrade`, 60 of its 5,802 records remained.

**Cause.** Queued passes outlast the compact policy from cluster version 4 on. The check read the present version, not the one under which the policy had ended.

**Fix.** Each replica records the version under which it last saw the compact policy. That costs nothing.

**Test.** `TestFinalizationResumesNoPassOfAnEndedCompactPolicy`.
