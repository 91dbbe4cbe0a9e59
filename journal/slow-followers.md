# A follower that is slow and required

This continues [host-delays.md](host-delays.md).

## Problem

Twelve servers took 300,000 appends/s with one of three racks down, so commits needed both remaining replicas. One server had 26 to 57% of CPU steal, and 9.5% of all appends failed.
A healthy leader of 336 groups stayed collapsed for 140 s:

| That leader | Before | Collapsed | Afterwards |
|---|---|---|---|
| Acknowledged | 53 MB/s | 5.9 MB/s | 55 to 66 MB/s |
| Appends/s, and their mean size | 32,000 of 1.7 kB | 356 of 16 kB | 33,000 to 37,000 |
| Refusals/s | 0 | 7,700 | 0 to 100 |
| Its health report's delay | 1.5 ms | 1 ms at the start | 18 ms when it recovered, then 4 to 10 |

The first guess was that bytes which wait for the slow follower fill the shared window. That happens, but it does not explain these observations:

- The collapse continued while the slow server's steal fell to 26% and that server refused nothing.
- The other leader of its rack with as many groups did not collapse. Its loop was 87 to 100% busy, against 50 to 70%.
- It recovered at the moment when its own host began to delay it.

The window was too small. Its base latency is the fastest follower's, and its allowance counted only the leader's own loop delay and the jitter. The jitter counts in full from 10,000 commits/s,
so it vanished once the backlogged clients sent larger batches. The servers export neither the window nor the allowance, so this is an inference, which the model below supports.

## Change

The allowance treats a follower's reported delay, beyond the leader's own, as a loop delay (`admission/follower_delay.go`). The follower must have no flush backlog, and a pending commit must have
no live majority without it, so nothing changes while a group has a spare replica. The allowance's bound and conditions are the same. Heartbeats already carried the delay.

## Results

Single runs in virtual time, with six nodes in three racks of which one is down (`slow_follower_test.go`).
First, one leader's 34 groups are offered 20 MB/s, while its two followers' batches are delayed by 6 and 50 ms on average.

| Acknowledged MB/s | Before | After |
|---|---|---|
| Batches of 4 kB | 3.4 | 19.4 |
| Batches of 16 kB | 4.8; 9.2 with slightly different delays | 19.6 |
| Batches of 16 kB, and the leader is delayed by 12 ms too | 19.7 | 19.8 |

Second, the groups with and without a replica on one slow node are offered 8 MB/s each. The p99 is that of the groups without it, for 48 and 240 groups in all.

| The slow node | p99 before, ms | After |
|---|---|---|
| No fault, or batches delayed by 20 or 60 ms | 5; 5 | 5; 5 |
| Batches delayed by 150 ms | 307; 4% unacknowledged | 35; 6 |
| Disk of 3 MiB/s | 394; 15% unacknowledged | 99; 73 |
| Disk of 1 MiB/s | 198; 85 | 153; 32 |

**The cost:** the reported delay does not separate the disk from the processor, so a saturated follower's disk gets a longer queue. With three nodes, one down, and 60 groups that offer twice
a follower's bandwidth, the p99 of quiet groups rose from 59 to 118 ms at 10 MiB/s, and from 181 to 312 ms at 3 MiB/s. That was preferred to losing up to five sixths of the goodput.

## Groups that lag

Beside a follower with a saturated disk, the first guess still held. Its groups were overdue for most of the time, and so outside the window. But each commit ended that,
and the group's backlog then filled the window until it was overdue again, 200 ms later. One sample had 2 MB in flight and a queue of 158 ms; most others had under 25 kB and no queue.

| Option | Outcome |
|---|---|
| A window per required follower | It needs a drain rate, a base latency and a fair queue for each. Not built |
| Mark groups overdue sooner | Their bytes still return to the window with each commit. Not built |
| A limit per group that halves when it is overdue | It would throttle a follower whose delay is no queue. Not built |
| **For 2 s after a group was overdue while others committed, its bytes count against a second limit, and at most as half of the window** | Chosen (`admission/lagging_groups.go`). That limit equals the window, so such groups keep the room that they had |
| Also keep their latency from starting a probe | The same figures. Not kept |

The second experiment above for 8 s, with one run each in virtual time:

| The slow node | Groups | Other groups' p99; p99.9, ms: before | After | Its groups' MB/s: before | After |
|---|---|---|---|---|---|
| Disk of 1 MiB/s | 48 | 134; 257 | 4; 10 | 0.67 | 0.74 |
| | 240 | 102; 205 | 4; 8 | 0.62 | 0.86 |
| Disk of 3 MiB/s | 48 | 165; 249 | 6; 82 | 2.25 | 2.24 |
| | 240 | 53; 198 | 5; 11 | 2.55 | 2.59 |
| Batches delayed by 150 ms | 48 | 33; 120 | 6; 25 | 7.43 | **7.05** |
| | 240 | 5; 64 | 5; 7 | 7.77 | 7.77 |
| Batches delayed by 60 ms | 48; 240 | At most 5; 6 | The same | 7.9 | 7.9 |

## What remains

- Neither change has run on real servers. Slow links were not tested, and a link's delay is not in the health report.
- A group lags only once it has been overdue, so the first 200 ms of a fault still delay the others.
- A leader gets no such allowance if all replicas are up and both followers are slow.
