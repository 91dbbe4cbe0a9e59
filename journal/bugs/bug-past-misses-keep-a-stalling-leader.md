# A stalling leader stayed for 30 s if its peers had missed the target before

**Found by** a model that had not written the code, pausing a node for 100 to 350 ms every 1.5 s. The p99 needed 20 s to recover.

**Cause.** A successor was judged by all its misses of the last 30 s, and had to have under a quarter of the leader's. One past episode, such as a pause of the host or the reconnections
after a failover, therefore hid the stalls until it had left that window. Without such an episode, the node led nothing after 5 s.

**Fix.** A second comparison covers the last 6 s. The leader needs three seconds with misses in them. The successor is judged by those 6 s, and by its 30 s without their worst earlier 6 s
(`MissShare.Recent` and `MissShare.Ongoing`). The report travels as a second message 15 before the usual one, which 0.5.0 overwrites, so it needs no version.

Two smaller causes went with it:

- A node that lost its groups to elections, after stalls of about a second, did not ask its clients to refresh their metadata. Any end of a leadership now counts.
- The wait of readable client sockets was no miss as long as the ticks were on time, so a leader that read no requests looked fit.

Six processes on four cores of a shared host, 280 groups, 300 producers, 2,500 appends/s, no throttles. One run each. The stalls begin at 15 s.

| Fault | Build | Leads nothing after | p99 in ms, 5 s windows from 15 s | Maximum in ms from 30 s |
|---|---|---|---|---|
| 100 to 350 ms per 1.5 s, after a pause of all nodes from 12 to 13.5 s | Before | 29 s | 196, 185, 155, 127, 139, 177 | 373 |
| | After | 6 s | 210, 53, 34, 42, 41, 27 | 84 |
| 700 to 1,300 ms per 3 s | Before | 1 s | 1,182, 87, 23, 12, 11, 10 | 1,072 |
| | After | 1 s | 1,378, 122, 19, 20, 18, 20 | 43 |

**Rejected.** Judging the successor by the last seconds alone: under random stalls on all nodes, some peer is often clean for that long. Redefining the one reported share: a node of 0.5.0 would compare its own part of a common episode with it.

**Cost.** With independent random stalls on all three nodes for 60 s in virtual time, at mean distances of 1.4, 3.4 or 6.4 s, a group moved in 18 of 150 runs instead of 14.

**What remains.** A verdict needs three stalls, so one every 6 s takes up to 25 s. A peer that was overloaded within 15 s, or is quarantined, takes no group. A group whose leader changed within the minute stays.

**Tests.** `TestStallingLeaderLeavesAlthoughItsPeersHaveStalledBefore`, with the control `TestPastStallsOfAllNodesMoveNoLeader`; `TestNodeThatLosesItsGroupsToElectionsAsksClientsToLeave`; `TestLeaderThatReadsNoRequestsLosesItsGroups`.
