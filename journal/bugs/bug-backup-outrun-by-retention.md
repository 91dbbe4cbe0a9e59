# A backup that retention outran replaced a complete one

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** `create` exited with 0 and left a group without any record.

**Cause.** After three expired snapshots the copy skipped what retention had deleted, so that the other groups got a backup.

**Fix.** The run fails and the previous backup stays. A failed run now deletes the files that no later one can use, or a timer
would fill the disk. Pinning segments was rejected again, because a slow backup would fill the cluster's disks.

**Cost.** One such group fails the whole run.

**Tests.** `TestCreateFailsIfRetentionIsFasterThanTheCopy`.

The audit had required exit code 0 from such a backup. It now accepts only success or this error, and requires that `backup verify` agrees.
