# An undeletion after a recovery of the metadata group made members skip records

**Found by** the model that fixed [the same for ordinary undeletions](bug-undeletion-makes-members-skip-records.md). It was reproduced against the Kafka front end with a fake node, not on real processes.

**How it showed.** A topic was deleted, the metadata group was recovered, and the topic was undeleted. A member was removed, joined again, and got no offset for a partition without a commit. With the default policy, it resets to the log end.

**Cause.** The recovery may have forgotten another topic of that name, in which the member holds its position, so the removal is necessary. It also discards the positions that are valid.

The test for "was recovered" was wrong too. It asked whether the undeletion took the first group ID of a generation. So it missed a recovery once any topic had been created since, and kept a member of a forgotten successor.
It also removed members for a recovery *before* the deletion.

**Fix.** The deleted topic remembers a recovery, and its undeletion passes that on. A member that is removed for it leaves [fallback offsets](bug-restored-consumer-without-commit.md) in its partitions without a commit, which are served as the log start.

**Rejected.** Keeping a member whose coordinator has seen no forgotten group ID: the member may have read a successor that its coordinator never saw.

**Cost.** Such a member reads those partitions again from their start, also in its other topics. Two optional fields in the catalog, which release 0.5.0 ignores.

**Limits.** A consumer group at its memory limit gets no fallback offset. Nor does a member whose coordinator changes after the write of those offsets has failed.

**Tests.** `TestUndeletionAfterARecoveryLeavesNoRemovedMemberWithoutAnOffset`, `TestRecoveryBeforeADeletionRemovesNoMemberAtTheUndeletion`, `TestRestartedPurgeTimeDoesNotHideARecoveryFromTheUndeletion`.
