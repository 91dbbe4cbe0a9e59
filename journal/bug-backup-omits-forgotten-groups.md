# A new backup silently lacked forgotten groups

**Found by:** a model that had not written the code, testing the operator's tools.

**Symptom:** After a metadata recovery, `backup create` into a new directory exited with 0 without the forgotten groups.

**Cause:** It looked for forgotten groups only in the directory's previous backup.

**Fix:** It lists them before and after the copy. It still commits the backup, and then exits with 1 if that lacks one.

**Cost and limits:** A scheduled backup exits with 1 until the groups are adopted or deleted. They have no topic, so
they are not copied. A group whose holders are all unreachable is not noticed, and `backup verify` does not know of it.

**Tests:** `TestCreateReportsOmittedForgottenGroups`, `TestCreateReportsAGroupAdoptedDuringTheCopy`.
`TestBackupReportsAForgottenGroupWithUnreachableHolders` is an expected failure for the open limit. Only the holders know of such a group.
A fix was considered and not written: failing whenever a node is unreachable would fail every backup during an outage, in any cluster that was ever recovered.
