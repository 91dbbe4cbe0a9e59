# A follower behind a slow link counts itself in step

**Found by:** a model that had not written the code, checking a record of clients' requests.

**Symptom:** A follower whose link carried half of the append rate served fetches that were 15 to 22 s old, and its
`/readyz` stayed 200.

**Cause:** It compared its log with the commit index in the leader's messages, which waited in the same queue as the
entries.

**Fix:** A node that gets entries or serves follower reads sends a read round to the leader's node every 250 ms. The
reply waits behind the entries, so a round trip above a second takes the link's replicas out of step. A read on a link
without a recent round waits for one, and a long poll ends when its follower falls out of step. The leader measures the
same round trip, and prefers no follower that would refuse. Sending the commit index on the control lane was rejected,
because a delay in the network affects all lanes.

**Cost:** Four small messages per second and busy link, which 0.3.0 answers too. The first follower read on an idle link
takes a round trip to the leader.

**Test:** `TestFollowerBehindAGrowingQueueIsNotInStep`, `TestIdleFollowerWithAStalledLinkRefusesReads`,
`TestLongPollEndsWhenItsFollowerFallsOutOfStep`, `TestLeaderPrefersNoLaggingFollower`.
