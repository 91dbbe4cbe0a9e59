# Followers kept a leader that had stepped down

**Found by.** One of 1,200 simulator seeds, after two new faults had changed what the seeds do.

**How it showed.** A leader was cut off and stepped down. The partition healed, but frames to that node on the live lane stayed blocked. The metadata group and a data group then had no leader for the 30 s until the check failed,
although two healthy nodes reached each other. Both still named the former leader, and ignored its pre-votes.

**Cause.** Its `MessageResign` was lost in the partition. A follower then depends on its timeout, which includes `Link.QueueDelay`. That grows up to five minutes while a lane delivers in one direction only.

**Fix.** A pre-vote for a later term from the leader's own replica counts as its resignation. A replica sends one only after it has stopped leading that term, so a delayed one cannot depose a live leader.

**Limit.** If the former leader cannot campaign, as with a failed disk, the followers still wait for their timeout.

**Test.** `TestPreVoteOfTheLeaderReplacesItsLostResignation`. With the fix, the seed elects a leader 0.4 s after the stepdown.
