# Thousands of simultaneous Kafka retries stall a node

**Found by:** a model that had not written the code, testing retries after upgrades and recoveries.

**Symptom:** 15,000 idempotent producers retried into one partition before `finalize-upgrade`. About 30 retries were answered per second, and other groups of the node
lost their leader. After a recovery that had rebuilt 215,000 producers, a node was silent for 38 s. Release 0.3.0, which compares nothing, answered in 1.6 s.

**Cause:** A batch without a hash is compared with the log. Each result, and each change of the group, attempted every waiting retry again, which is quadratic work on the loop.

**Fix:** A flow that awaits a comparison is not parked, and the result advances only that flow. The 15,000 retries took 10 to 12 s on a heavily loaded machine, and appends
to other groups at most 0.1 s.

**Failed attempts:** Advancing only the result's flow left the attempts after each change of the group, and gave 250 answers per second. Restarting the timeout for loading a
producer after its comparison changed nothing.

**Limit:** Each retry still read and decoded its span on its own, until [a later fix](bug-simultaneous-retries-repeat-reads.md).

**Cost:** None.

**Test:** `TestRetryIsNotAttemptedAgainBeforeItsComparisonEnds`.
