# A recovery gave up records whose reads were only slow

**Found by** a model that had not written the code, testing the newest changes.

**Symptom.** While all disks read 100 kB/s, every replica suspended the same intact file. The status advised `group recover`, which then gave up its records.

**Cause.** A range that is [suspended for a hung read](bug-hung-read.md) is a gap, and the plan took every gap for a loss. The empty block then released the file.

**Fix.** A copy reports such ranges until a retry of the read fails, and the plan refuses to give up an offset in one.

**Rejected.** Reading the ranges again during the plan would hang the command with the disk. A stricter check before the suspension cannot stop replicas that suspend at the same moment.

**Cost.** If the read never returns, the recovery needs a restart of that node first. A node of an earlier build that plans the recovery ignores the new field,
as a later test of disks showed. The node that executes a plan therefore checks again before it gives up a range. It first checked only its own ranges, and only
in a group that still commits. Now it also asks the other copies' nodes, and does both after a lost majority too. That costs one call to each,
and a connected node that does not answer in 15 s fails the command. The call is the plan's own, so no format changes.

**Test.** `TestRecoveryGivesUpNoRangeWhoseReadOnlyHangs`, `TestCopyReportsAHungRangeUntilItsReadFails`, `TestLeaderAbandonsNoRangeWhoseReadOnlyHangs`,
`TestLeaderAbandonsNoRangeWhoseReadHangsOnAFollower`.
