# A follower that missed a transfer serves old reads

**Found by:** the model that fixed [stale follower reads](bug-stale-follower-reads.md), checking a record of clients'
requests under random faults.

**Symptom:** One fetch with a rack was 3 s old, after a node had stopped while the follower lacked a link to another
node.

**Cause:** A follower that cannot hear the successor kept counting itself in step with the former leader, whose node
still answered, until the group's timeout of 5 s.

**Fix:** A follower is out of step once its leader's heartbeat is half a second overdue.

**Cost:** None.

**Test:** `TestFollowerThatMissedATransferRefusesReads`.
