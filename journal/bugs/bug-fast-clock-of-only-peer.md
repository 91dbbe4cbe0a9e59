# The fast clock of the only live peer suspends retention

**Found by** a model that had not written the code, testing the fixes for wrong clocks.

**Symptom.** With one of three nodes stopped and a follower's clock 30 days fast, new records outlive `retention.ms`. They expire
once the clock is corrected or the third node returns.

**Cause.** A batch's age counts from the later of two clocks.

**Failed attempt.** The stopped node's last report broke the tie. If that clock was wrong too, it confirmed a leader's slow one,
and retention [deleted new records](bug-fast-clock-stops-retention.md). Two clocks alone cannot show which is right, and keeping records is the safer error.

**Fix.** While the clocks disagree, the leader samples its log end, and deletes what has been committed for longer than `retention.ms` by its monotonic clock.

**Cost.** Deletion is late by up to 1/64 of the retention. A new leader counts from its election.

**Test.** `TestRetentionContinuesWhileTheOnlyLivePeersClockIsFast`.
