# A true retry is refused after a restore at cluster version 3

**Found by** a model that had not written the code, testing the newest changes. It is open. Release 0.3.0 acknowledged the retry.

**Symptom.** A compacted topic was restored under 0.3.0. After the upgrade, the retry of a restored named append that compaction had removed got 409 `sequence_too_old`.

**Cause.** At version 3, a restore leaves the same state as a recovery, below which [an append may be lost](bug-retry-of-lost-append.md).

**Rejected.** The catalog shows that the group was restored, and generation 1 that it never got new members by a recovery. But a recovery that keeps its leader starts no generation.
At version 3 it only raises the offset that the restore sets too, whether it ran before or after the restore. Exempting restored groups would therefore acknowledge lost appends, which is worse than the refusal.

**Second attempt.** This release's recovery also raises the bound of the evictions, so a prototype exempted only restored groups of generation 1, and only offsets from that bound on.
On real processes it acknowledged the true retry. But it also acknowledged a lost append, whose key was missing from the topic: a recovery under 0.3.0 had given it up before the backup,
and that commits no entry. Once compaction has passed the offset, neither the state nor the log shows whether the append was lost or replaced. The prototype was discarded.

**No fix is possible** for that reason: the lost and the replaced append need different answers from the same state.

**Test.** `TestRestoreAtClusterVersion3ImpliesNoLoss` is an expected failure.
