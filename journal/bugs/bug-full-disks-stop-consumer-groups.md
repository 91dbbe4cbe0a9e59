# Full disks stopped consumer groups

**Found by** a model that had not written the code, testing clients.

**Symptom.** With every disk inside its reserve, the records were readable, but a consumer that started got no partition under either protocol, and no error.

**Cause.** An assignment must be stored before a member learns of it, and the coordinator's appends were refused like a client's.

**Fix.** Each offsets partition may write 1 MiB at once, and then 4 KiB/s, into the reserve. Commits get only half of the burst, so that they cannot keep members from joining. The allowance is charged whether or not a disk is full, so the coordinator need not know.

**Rejected.** No limit: on a full disk the compaction bound does not apply, so one client that commits in a loop could take the space that deletion needs. Assignments only in memory: a new coordinator would give a partition two owners.

**Cost.** On full disks, commits above that rate still fail with `COORDINATOR_NOT_AVAILABLE`. Offsets in transactions get no allowance, and the first consumer group of a cluster still needs its topic to be created.

**Tests.** `TestConsumerGroupsJoinAndCommitOnFullDisks`, `TestCommitsLeaveAPartOfTheDiskReserveToMembers`.
