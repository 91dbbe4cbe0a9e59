# A leaderless group in a joint membership needed "no recovery"

**Found by.** A model that had not written the code, testing membership changes.

**How it showed.** Two of three old voters were lost while a group grew to five. Three of five remained, so the command refused.

**Cause.** It counted both sides as one set.

**Fix.** Copies report their whole membership, and the plan asks `Membership.HasQuorum` whether any intact replica would win an
election.

**Tests.** `TestJointMembershipNeedsAMajorityOfEachSide`.
