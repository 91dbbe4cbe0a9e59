# A cancelled compaction ran when the compact policy returned

**Found by** a model that had not written the code, testing disks and settings. 0.3.0 has the bug.

**Symptom.** After a mistaken `topic compact --retain 0`, a change to the delete policy saved the records. A later change back to `compact`, with
`min.compaction.lag.ms` of a day, removed them, although they were a minute old.

**Cause.** The committed compaction point never falls, and passes toward it resumed with the policy.

**Fix.** When the compact policy returns, the group's stored settings mark that point as cancelled. Until a higher one commits, passes end at an
allowed point, which the leader raises by the current settings or for `topic compact` (`node/group/compaction_limit.go`). It does so with a settings
entry of the same version. Earlier releases ignore that entry and the JSON field, so the fix needs no finalization. A restored group with the
delete policy stores its settings for the same purpose. A restore discards the stored settings, but keeps both points (`EncodeRestoredSettings`),
and waits for compaction only up to the allowed one. It takes that from each voter too: another such model showed that it otherwise never ended
under a leader of an earlier release. The `backup restore` of an earlier release still waits without end for such a backup.

**Regression.** Another such model showed that the first fix also cancelled passes that had never stopped. The leader's waited for a slot, the return
of the policy succeeded at once, and the followers' running passes removed records that the leader still served. A leader whose passes outlast the
compact policy now cancels nothing, so the command waits for all replicas. Where the leader does cancel, a command that sets the policy also waits for the
running passes of in-step followers; those followers then lack records that the leader keeps. A follower of an earlier release does not report such a pass.

**Rejected.** Lowering the committed point: a replica may have reached it. No pass until a higher point commits: a group over its bound would
refuse appends for good, and `max.compaction.lag.ms` would not hold.

**Cost.** Below a cancelled point, `retention.bytes` counts no records, and tombstones stay until compaction has passed it. A replica or a leader
of an earlier release still resumes the pass.

**Tests.** `TestCancelledCompactionDoesNotResumeWithTheCompactPolicy`, `TestCompactionLagsApplyBelowACancelledCompactionPoint`,
`TestCompactPolicyThatOnlyTheCatalogHasResumesNoCancelledCompaction`, `TestCompactionPointWithoutStoredSettingsIsCancelledByTheDeletePolicy`,
`TestRestoreResumesNoCancelledCompaction`, `TestCompactPolicyCancelsNoPassThatOutlastedIt`, `TestChangeOfPolicyWaitsForAFollowersCancelledPass`.

**A change without the policy.** Another such model showed that only a command that named the policy waited for the followers' cancelled passes. Every change
of a compacted topic's deletion rules now does (`TestChangeOfPolicyWaitsForAFollowersCancelledPass`).

Followers that finish such a pass before the change succeeds still lack replaced values that the leader keeps, so those can disappear at a leader change.

**Later.** [A committed point became irrevocable](../irrevocable-compaction.md), which replaced most of this fix.
