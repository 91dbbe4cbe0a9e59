# A backup that retention outran replaced a complete one

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** `create` exited with 0 and left a group without any record.

**Cause.** After three expired snapshots the copy skipped what retention had deleted, so that the other groups got a backup.

**Fix.** The run fails and the previous backup stays. A failed run now deletes the files that no later one can use, or a timer
would fill the disk. Pinning segments was rejected again, because a slow backup would fill the cluster's disks.

**Cost.** One such group fails the whole run.

**Tests.** `TestCreateFailsIfRetentionIsFasterThanTheCopy`.

The audit had required exit code 0 from such a backup. It now accepts only success or this error, and requires that `backup verify` agrees.

## One outrun partition no longer fails the run

**Cause.** The copy read oldest first, where retention deletes, and each new snapshot moved the end. A copy that is slower than the appends gains on neither.

**Fix.** The fourth such snapshot, or that of a cut, is copied in 32 steps from its end, until the copy meets the log start (`backup/newest_first.go`). It then has every record of the snapshot that the cluster still retains.
The manifest's start offset is above the state's, which restores have always accepted. Steps begin at block boundaries, so that no batch is stored twice. The run still fails if all of the snapshot expires before one step is copied.

Halving the remaining range was rejected: if retention is more than twice as fast, it passes every half before that is complete.

**Tests.** `TestCopyThatRetentionOutrunsKeepsTheNewestRecords`, `TestCutThatRetentionOutrunsKeepsTheNewestRecords`.
