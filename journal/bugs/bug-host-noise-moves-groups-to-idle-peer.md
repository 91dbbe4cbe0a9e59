# Noise on a saturated host moved a group to an idle peer

**Found by** CI, in `TestF10FollowerSlowerThanTheLoad` at a load average of about 100 on 32 cores. The leader had 6 MB/s and missed the target for 2% of the time. Its successor had no traffic.

**Cause.** A peer counted as clearly better with a quarter of the leader's misses, whatever its load. A busy process waits for a processor more often than an idle one, so the misses probably move with the group.
The comparison of the last 6 s ([bug-past-misses-keep-a-stalling-leader.md](bug-past-misses-keep-a-stalling-leader.md)) adds a second way to that verdict. The log does not show which one applied.

**Fix.** A peer with under a quarter of the node's traffic counts as missing at least 1%. Against such peers, a leader is unfit from 4%. Loss on client links has its own evidence, and is exempt.

**Cost.** A node that has most of the traffic keeps it with 1 to 4% of misses, even if a fault causes them.

**Test.** `TestFewMissesMoveGroupsOnlyToPeersWithSimilarTraffic`.
