# Simultaneous Kafka retries each read the same span

**Found by:** a model that had not written the code, testing retries after upgrades and recoveries. [An earlier fix](bug-simultaneous-retries-stall-the-loop.md) left this part open.

**Symptom:** 15,000 idempotent producers retried into one partition before `finalize-upgrade`. They got retriable errors for 10 to 19 s, and the group could change its leader.
Release 0.3.0, which compares nothing, answered in 1.7 s.

**Cause:** Each comparison read and decoded a block for one batch. Also, the end of each lookup of an evicted producer attempted every append that still awaited its own.

**Fix:** Up to 256 queued comparisons of nearby offsets run as one search, with one read of at most 1 MiB at a time, so the memory bound of searches is unchanged.
Only a retry's own read can conclude that its batch is lost. A change of the group attempts at most 128 appends whose producer is still loading.
On a heavily loaded machine, the retries took 1.4 to 2.6 s, also in a compacted topic, and the leader's peak memory did not rise.

**Cost:** A queued comparison can overtake earlier ones by joining a search. As in 0.3.0, a retry whose producer takes over a second to load gets a retriable error.

**Test:** `TestSimultaneousRetriesShareTheReadOfASpan`, `TestSharedReadGivesEachRetryItsOwnResult`, `TestChangeOfAGroupAttemptsABoundedCountOfLoadingFlows`.
