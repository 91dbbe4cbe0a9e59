# A new backup silently lacked forgotten groups

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** After a metadata recovery, `backup create` into a new directory exited with 0 without the forgotten groups.

**Cause:** It looked for forgotten groups only in the directory's previous backup.

**Fix:** It lists them before and after the copy. It still commits the backup, and then exits with 1 if that lacks one.

**Cost and limits:** A scheduled backup exits with 1 until the groups are adopted or deleted. They have no topic, so
they are not copied. `backup verify` does not know of them. A group with [unreachable holders](bug-backup-misses-unreachable-forgotten-group.md) needed another fix.

**Tests:** `TestCreateReportsOmittedForgottenGroups`, `TestCreateReportsAGroupAdoptedDuringTheCopy`.
