# A follower is in step with a leader that has not committed yet

**Found by:** a model that had not written the code, testing the core.

**Symptom:** After a crash of all nodes, a follower briefly served a fetch without records that were acknowledged 10 s
earlier.

**Cause:** It compared itself with the new leader's commit index, which is only a lower bound until that leader commits
in its own term.

**Fix:** A follower counts as caught up only once it has committed an entry of the current term.

**Cost:** It is in step one round trip later after an election.

**Test:** `TestFollowerOfANewLeaderOmitsNoAcknowledgedRecord`.
