# `safe-to-stop` counted voters that could not reach each other

**Found by** a model that had not written the code, testing maintenance with broken links and full disks.

**Symptom.** It answered YES for the only node that reached both others, and its groups then had no leader.

**Cause.** The check saw only the leader's links.

**Fix.** Each node reports the peers that it cannot reach. One remaining voter must have links to a majority.

**Cost.** Nodes of 0.3.0 do not report their links. One upgraded end of a link suffices.

**Test.** `TestSafeToStopNeedsVotersThatCanCommit`.
