# A voter that had missed a membership change never voted

**Found by.** A model that had not written the code, testing replication.

**How it showed.** An intact majority elected no leader, and `group recover` refused.

**Cause.** The returning node sought confirmations only from the voters that it knew, and those were gone.

**Fix.** An unconfirmed replica asks all connected peers once a second, and also accepts the membership of the longest log.

**Tests.** `TestVoterThatMissedAMembershipChangeVotes`.
