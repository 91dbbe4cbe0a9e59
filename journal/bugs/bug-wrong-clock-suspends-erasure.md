# The wrong clock of the only live peer suspends the compaction lags

**Found by** a model that had not written the code, checking clients' histories under wrong clocks.

**Symptom.** With one of three nodes stopped and a follower's clock a day slow or fast, a replaced value outlived `max.compaction.lag.ms` without bound.
With `min.compaction.lag.ms`, compaction stopped altogether.

**Cause.** Batches are dated by the later of two clocks and aged by the earlier. [The fix for `retention.ms`](bug-fast-clock-of-only-peer.md) did not cover the lags.

**Fix.** While the clocks disagree, both lags also count the time for which a record has been committed, by the leader's monotonic clock.

**Cost.** That time counts from the leader's election or the start of the disagreement, whichever is later.

**Test.** `TestCompactionLagsHoldWhileTheOnlyLivePeersClockIsWrong` and `TestMinimumLagStopsNoCompactionWhileTheOnlyLivePeersClockIsSlow`.
