# A restarted leader took a compacted batch for a lost one

**Found by** the simulator, at seed 8419.

**Symptom.** Before finalization, a retry was written twice just after all nodes had restarted.

**Cause.** The commit index is saved lazily, so the new leader's segments were compacted beyond the point that it had applied. It found no batch at the retry's offset,
above that point, and concluded that a recovery had lost it.

**Fix.** Only a leader that has committed in its term draws that conclusion. Until then the retry is refused retriably.

**Test.** `TestRetryAtARestartedLeaderIsNotTakenForLost` runs that seed, so a later change of timing can make it miss the case.
