# A wiped node left thousands of idle partitions without a leader

**Found by** a model that had not written the code, testing the documented limits.

**How it showed.** Three nodes with 512 MiB held 24,900 idle partitions. One returned with an empty disk while `cluster status --wait` ran. After 50 s, 3,797 partitions had no leader,
no node answered for its status, and an append to another topic took 1 to 4 s. In another run, 134 partitions stayed without a leader for the last 35 s, although both survivors were active.
A plain restart under 2,000 appends/s to 20,000 partitions left 13,000 replicas active on each survivor, and the node was not ready after 37 s.

## Causes

A tick costs 10 to 25 µs per active replica. Everything below either activated all replicas, or was slow once they were.

| Cause | Fix |
|---|---|
| The empty node answered the first digest with a mismatch in every bucket, which ended the quiescence of all groups at once. So did the timeout of a dead peer's digests. Both bypassed the queue that activates replicas in turn | A restart detaches the members of that peer's sets, and a dead peer's sets do not expire (`quiescence/set.go`, `node/activity/links.go`) |
| Every leader added its learner at once, and stayed active until the promotion | A node has at most 1,536 divided by the number of nodes such changes open, and at least 64. The other leaders wait idle (`node/leaders/change_window.go`) |
| With a full active set, the queue activated 32 replicas per tick, and counted those that were active already. The remaining elections started at 25 a second | Followers have their own queue, which advances by at least 8,000 a second (`node/group/activation_queue.go`) |
| A follower with a gap kept its group active on all nodes | Such a group can be quiescent. The follower's report of its status ends that (`raft/quiescence.go`) |
| The report of each replica compared its gap with all others, and so did the selection after each offer. Those took 70% of the returning node's loop | Beyond 256 backfills, one ranking per tick serves both (`catchup/ranking.go`) |
| After three attempts, two equal pre-candidates each withdrew on the other's request. With a round trip of 500 ms the requests can cross every time. That this held the 134 is inferred, not traced | The lower replica ID grants the pre-vote but stays a candidate (`raft/election.go`) |
| A slow visit of the active replicas was followed by the next, so each message waited for one | A visit of 512 or more is followed by a pause of twice its duration (`node/process/clock.go`) |
| Every replica with a gap bypassed the WAL, and then needed a sync. Those ended at 200 a second | Beyond 1,024, only replicas with 8 KiB/s bypass it (`node/backfill/release.go`) |
| Every leaderless replica reminded its initial voters of the group, in JSON | Only before its first term, or if its pre-votes get no majority |
| Each status allocated about 35 MB, and the CLI asked again after 200 ms. The collector took 57% of the CPU time | `--wait` pauses 0.1 ms per partition. A plan of leader transfers reuses its buffer |

**Wrong guess.** That memory was the cause, because the collector led the profile. It only made each of the other causes worse.

**Rejected.** Detaching the members when a peer merely seems dead: after a short partition they would be quiescent without any contact. Detaching at the next tick: a group may have joined the new boot's set by then.

## Results

Single runs on tmpfs, with 7 CPUs of a busy host for three nodes and the generator.

| With 512 MiB | Before | After |
|---|---|---|
| 24,900 idle partitions, a wiped node: until all have a leader | Over 50 s | 1.4 s |
| Until the cluster is healthy | Not within 50 s | 14 s, and under 50 s in the original script |
| The slowest append to another topic | 3.8 s | 0.24 s |
| A restart of all three nodes, until healthy or ready | Not within 24 s, or 60 s in another run | 7.2 s |
| 2,000 appends/s to 20,000 partitions, a node away for 10 s: until it is ready | Not within 37 s, even with 4 GiB and half of the fixes | 13.6 s |

## Cost

- A wiped node got 400 to 1,900 small replicas a second. The groups that wait have one replica fewer, as they had while all backfilled at once. A change that lasts over 20 s frees its slot.
- With over 512 active replicas, their timers can be late by twice a visit.
- A restarted replica waits 1 ms longer per replica of its node for a leader that has announced itself.

**Tests.** `TestWipedServerActivatesABoundedNumberOfItsPeersReplicas`, `TestGroupIsIdleOnItsOtherServersWhileAFollowerHasAGap`, `TestRepeatedPreVotesThatCrossElectALeader` and
`TestSlowVisitsLeaveMostOfTheLoopToOtherWork` fail on the earlier code. `TestDetachedMemberAffectsNoComparison`, `TestManyGapsAreSelectedFromAShortlistInPriorityOrder` and
`TestOnlyBusyReplicasJoinManyThatBypassTheWAL` cover new functions.
