# A small group's backup kept erased values

**Found by.** A model that had not written the code, testing backups.

**How it showed.** 99% of a group's backup of 900 kB was obsolete, and stayed.

**Cause.** A group was copied again at twice its stored size plus 1 MiB.

**Fix.** The margin is gone. Up to 1 MiB, where the stored size is mostly padding, a group is copied again after any compaction or
deletion. The rule is also checked after the new records are added.

**Cost.** Up to 1 MiB more per group and run.

**Tests.** `TestSmallGroupFollowsEveryRemoval`.
