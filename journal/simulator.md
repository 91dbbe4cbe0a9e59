# Simulator

## Problem

The node, consensus, storage, catch-up and control plane were written in parallel, and passed their tests on real processes. Those tests inject few faults and cannot replay one. P1 to P4 are pass or fail, so the rare interleavings matter.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| Run the whole node | Simulate `raft` alone | Only 7 of the first 20 fixes below are in `raft`. The others are in the node and in storage. |
| Take the history from the first replica that commits | Check client histories with a linearizability checker | The run stops at the faulty event, and each check is a comparison. It needs one read-only hook, `Node.VisitReplicas`. |
| Check rule 4 by opening power-cycled copies of all disks | Wait for a fault to expose the loss | A missing copy shows although the leader still has the record. It costs 6% of a run, and was the first check to catch bug 9. |
| Draw a subset of faults per seed | All faults in every run | Not compared. With everything on, a cluster would rarely get as far as a purge or a finished move. |
| Compress blocks in a quarter of the runs | Always | Compression was 17% of the processor time. The rest of the profile is flat. |

The first 100 seeds never had a leader with a gap: backfill on these small logs ends in milliseconds. With a blocked bulk lane, a rolling outage and faults aimed at transitions, 74 of 500 had one.

Groups with one replica were added late and should have been there from the start. With three or five replicas, about 8 of 30,000 seeds violated rule 4 until bug 9 was fixed. It failed 2 of the first 800 once an eighth of the runs had single replicas.

## Bugs found

The rate is failed seeds of those run at the time. A test named here fails without its fix; a name in lower case is a planted bug that restores the fault.

| # | Effect | Cause | Rate | Kept as |
|---|---|---|---|---|
| 1 | A follower with a gap labelled reads with an index that it had not applied | The commit index was replaced before the state machine noted the old one | 6 of 100 | `label-with-checkpoint-index` |
| 2 | False damage alarm after a power loss | Any subset of unsynced segment deletions survives, and a missing file in the middle counted as damage | 9 of 100 | The CI seeds |
| 3 | A membership change never ended | The leader had to leave, and all successors were drained | 1 of 1,000 | `TestRemovedLeaderHandsOverToADrainedNode` |
| 4 | A follower never caught up | It was held back until it filled a gap that retention had deleted, and never learned the new log start | 1 of 1,000 | `hold-back-follower-forever` |
| 5 | A read omitted a record whose successor lay beyond its label | Compaction ran while the read waited for the disk | 1 of 2,000 | `label-before-compaction` |
| 6 | A group lost its majority after two losses of one disk | While growing to five, it kept the old incarnation as a voter beside the new one | 2 of 600 | `TestGrowingGroupReplacesAWipedVoter` |
| 7 | **A restart after a topic deletion quarantined the whole disk** | The leader stepped down after saving the tombstone, which wrote entries that replay took for damage | 1 of 24,000 | `TestTopicDeletionUnderLoadLeavesAReplayableWAL` |
| 8 | A timestamp lookup skipped records | Damage was dropped while the search waited, and the search passed over the hole | 1 of 24,000 | `TestTimestampLookupDoesNotSkipADamagedRange` |
| 9 | **A replica lost acknowledged records after two crashes** | A replay that skipped a sync base ended below that base's commit index. The next process released the WAL for the lower offset, and the next replay started from the skipped base | 2 of 800 | `TestSingleReplicaSurvivesCrashesDuringSyncs` |
| 10 | Disk space was never freed | A failed creation or an interrupted deletion left a data directory without an identity, which nothing listed | 7 of 800 | The check for unused files |
| 11 | Disk space was kept until a restart | A failed deletion was not retried | 1 of 800 | The check for unused files |
| 12 | **A deposed leader answered as leader, with stale data** | Reads took the role from a field that is updated at the end of the batch of tasks | 2 of 60,000 | `TestDeposedLeaderAnswersAsAFollower` |
| 13 | A node returned to an old catalog and founded a deleted group again: two leaders in one term | The prefix below a gap in the metadata log was published | 1 of 30,000 | `TestDamagedCatalogDoesNotRefoundADeletedGroup` |
| 14 | A new node never registered | It heard only its seeds, and kept calling the one that had been the metadata leader | 1 of 30,000 | `TestNewNodeRegistersThroughAFormerLeader` |
| 15 | **A follower panicked** | The leader sends term 0 for a trimmed term, which matched the 0 for an index beyond the follower's log | 1 of 36,000 | `TestFollowerRejectsAnUnknownTermBeyondItsLog` |
| 16 | A leader that received no replies stepped down and was elected again, for good | Its node's heartbeats still worked, and its log was the longest | 4 of 50,000 | `TestLeaderThatHearsNoRepliesIsNotElectedAgain` |
| 17 | No leader while one disk hung | The hung node granted pre-votes, so two shorter logs took turns as candidates, and each new term postponed the longest | 2 of 50,000 | `TestLongestLogCampaignsAfterAShorterOne` |
| 18 | No leader with two of three voters up | A restarted voter waited for a majority of its obsolete membership to confirm its disk | 1 of 50,000 | `TestReplicaWithAnObsoleteMembershipVotes` |
| 19 | A new node had no catalog for a minute, so groups placed on it could not survive one fault | No learner was added during a joint membership, which waited for the one-minute rule | 1 of 35,000 | `TestLearnerJoinsWhileARemovedLeaderWaits` |
| 20 | A leader never sent the checkpoint that its only follower needed | The follower's heartbeats were lost, its other frames kept it alive, and its last report of a full disk held forever. The TCP transport would have closed all lanes after 3 s | 1 of about 60,000 | `TestPeerWithoutHeartbeatsIsDownDespiteOtherFrames` |
| 21 | Retention kept less than `retention.bytes` | The part of a block above the compaction point was sized by its share of the offsets | 1 of about 15,000 | `TestSizeLookupCountsOnlyTheUncompactedPartOfABlock` |
| 22 | Two nodes never reconnected after a twin had ended | Each believed that the other accepted its boot, so neither introduced itself | 3 of 1,500 | `TestPeerReconnectsAfterATwinEnds` |
| 23 | **A deposed leader committed its own lost entries** | A heartbeat carried the match index that its twin had earned, and the follower trusted it | 1 of 1,000 | `TestHeartbeatCommitsNoUnverifiedEntry` |
| 24 | **Twins both led the metadata group** | A copy without replicas counted as confirmed, and then founded the same replica as the original | 1 of about 10,000 | `TestCopyStaysUnconfirmedBeforeTheClusterIsFounded` |
| 25 | A follower ignored its leader for good | A contradicted twin had changed the leader's session and the version of its announcement | 2 of about 13,000 | `TestFollowerKeepsItsLeaderAfterAContradictedTwin` |
| 26 | **Twins both voted as one replica** | A node that had accepted the original joined a group whose other voters had accepted the copy | 2 of about 13,000 | `TestBootOfACopyIsRelayed` |
| 27 | The WAL grew without bound | Leaders without a quorum refilled every write with their bases, so later replicas never moved their pins | 1 of about 8,000 | `TestOldestDeferredBaseGoesFirst` |
| 28 | A stopped node left a long poll unanswered | A commit and the stop fell into one batch, and the poll was below its minimum | 1 of 4,000 with many twins | `TestStopAnswersALongPollBelowItsMinimum` |
| 29 | **A power loss would have quarantined a rebuilt disk again** | A start failed between the rename of the identity file and the directory's sync, and the next start never synced it. The older excuse for a damaged server had hidden this | 1 of about 60,000 | `TestIdentityOfAFailedStartBecomesDurable` |
| 30 | Two clusters on one set of seeds | The founder had told only a node that is no seed, and was then wiped | 1 of about 60,000 | `TestWipedFounderStartsNoSecondCluster` |
| 31 | A new group had no leader while one server was faulty | That server led the metadata group and could not reach a founder, which therefore never created its replica | 1 of about 60,000 | `TestFounderWithoutTheCatalogJoinsItsGroup` |
| 32 | **An original went on without the entries that its twin had acknowledged** | A late witness of the original contradicted the confirmed twin, and replaced the voters' witness of the twin | 1 of about 40,000 | `TestOriginalIsRebuiltAfterItsTwinHasAcknowledged` |
| 33 | **A copy of a leader was elected without acknowledged entries** | It was taken during a WAL write, whose end the leader counted before any peer heard of it | One seed | `TestLeaderCopiedDuringAWriteLosesNoAppend` |
| 34 | **Bug 32 again, after the voters had restarted, or the original twice** | Only the voter's memory said that it had confirmed the twin, and a higher boot number replaced any witness | By reading | `forget-confirmed-twin` |
| 35 | A node was refused for good, as a member of another cluster | It and its twin had each founded one | 1 of 8,000 with many twins | `TestTwinsOfTheFounderStartOneCluster` |
| 36 | **One wrong clock dated records, and could have expired them** | A starting node cached the median of its own clock alone for 100 ms, and was elected in that time | 1 of about 15,000 | `TestRestartedNodeUsesItsPeersClocksAtOnce` |
| 37 | **Groups lost their majority to one wiped disk** | A moved node reported itself ready before its marker was durable. After a power loss it was a copy again, and waited for the wiped voter | 1 of about 25,000 | `TestReadyNodeIsNoCopyAfterAPowerLoss` |
| 38 | Bug 8 again, on a stopping node | A closed replica no longer refreshes the coverage in which the lookup looked for damage | 1 of about 35,000 | `TestTimestampLookupOfAStoppingNodeDoesNotSkipADamagedRange` |
| 39 | **A deleted topic's name was freed while its group had a leader** | A restarted metadata leader knew only the new placement, and the old sole voter was down. The first fix covered no announcement, but not an outdated one | 1 of 93,750 | `TestDeletionAwaitsEveryNodeUnlessTheMembershipIsKnown` |
| 40 | A WAL file was retained for good | References were written below the log start after the last deletion. The first fix missed ordinary blocks, which kept deleted records on disk | 1 of 93,750 | `TestBlocksThatAreWrittenBelowTheLogStartAreDeleted` |
| 41 | A quarantined directory was never deleted | A power loss between the two identity writes of a bootstrap left a cluster ID in the incarnation's copy. WAL damage then changed the incarnation, and so the ID of the cluster that was founded. The directory looked like another cluster's | 1 of 93,750 | `TestIncarnationOfAnInterruptedJoinIsQuarantined` |
| 42 | An election after a leader's crash was labelled "disk failure", which broke the one-minute rule in name only | A replica that hears a leader over a link that is marked down keeps its election scheduled, and kept its cause too | One seed | `TestCauseOfAStepDownLabelsOnlyOneElection` |
| 43 | Idle groups left a broken uplink too slowly | See [stepdown.md](stepdown.md). The test found a second cause: each group that left sooner than the previous one restored the long timeout for 2 s | 9 of 100,000 | `TestIdleGroupsLeaveAKnownDegradedUplinkWithoutAnAppend` |
| 44 | **A new leader reported a log end below acknowledged appends** | A follower's read waited for the catalog after an isolation, and the replica was elected meanwhile. Reads and lookups took its role for a confirmation. Such a request now waits for a read round | Seed 55079 of 1a560b3 | `TestFollowerElectedDuringAReadNeedsAMajority` |

Bug 44 came with that wait, in 6968dd6. The first suspects, the skipped checks of read rounds in 091989b and the search for old retries, had no part in it.
With the fix, the seed's trace is the same through the election, and it passes.

Bugs 41 and 42 were confirmed by applying only their fixes to the failing commits: seed 12059 of 688087c and seed 66755 of 940453d then pass.

The simulator also failed on a read-ahead that outlived a compaction (1 of 50,000), shortly after a test on real processes had found it.

Bugs 7, 8 and 12 to 20 would each pass a CI sample of 100 seeds more than 99 times in 100. Run tens of thousands after any change to the WAL, the flush or consensus.

Seeds proved useless as regression tests: one more timer in the node changes every later random choice.

The first fix of bug 32 was worse than the bug. It took any contradiction of a confirmed boot for a twin, but a peer that restarts also makes a newer witness contradict its previous boot. About 1 seed in 800 then rebuilt a healthy node; the directed tests and 10 seeds had passed. Only a witness of the same or an earlier boot number shows a twin. `TestLaterBootIsNotTakenForATwin` keeps that.

Leaders without a quorum still rewrite their uncommitted entries whenever the WAL has advanced by its target. With more uncommitted bytes than that target, the rewrites alone keep the disk busy until the quorum returns. The WAL stays bounded.

Bug 33 was first made a documented limit, and the fault was narrowed to avoid it (3097094), on the wrong assumption that only a witness could show the missing write. [copies.md](copies.md#a-write-without-a-witness) has the fix. With the fault restored and no fix, 8,000 seeds with frequent twins and slow disks did not show it again, so only the directed tests keep it. Those seeds found bug 35.

The rates of bugs 36 to 38 are estimated from the processor time of runs that were stopped early. After their fixes, seeds 1 to 100,000 passed at the first attempt (56a71ea). `vote-with-restored-copy` had to change: the vote floor also waits for every voter, so removing one of the two waits was caught by nothing. It now hides that the directory is a copy.

## The seed that did not replay

Seed 89100 of commit 1a077c7 had two fingerprints. Twelve single traces had agreed, so pooled buffers and the zstd encoder were suspected, although the seed had compression off. Of 144 runs, 11 differed. Logging each frame showed equal bytes at different times, and logging each random draw with its stack showed a read that drew another group.

The cause was in the simulator. `isLossRepaired` ranged over a map, returned early, and created the model of each group that it visited. Reads draw from the existing models. With sorted keys, 240 of 240 runs agreed.

| Check | Verdict |
|---|---|
| Replay every seed | Doubles the cost, and would have caught this seed with a probability of 14% |
| Replay every tenth seed, and add logs, disks and the random state to the fingerprint | Chosen, for pools and other hidden state |
| List every iteration over a map with `go/types` | Chosen. There were 14. It finds this kind without running it, and found a group ID in an error message that depended on map order |

## Checks that were too weak

| Check | What passed | Now |
|---|---|---|
| Rule 4 | The last server that had lost data counted as a holder of everything for the rest of the run, and allowed the new voters alone | Only the damaged incarnation is excused, or the gaps of one store. After a convergence and a restart, nothing is |
| Dropped ranges | Any such report from a server with a damaged segment, also after the repair (12e7ba6) | The report names the file and offsets. The file must be a damaged one, and after the repair the range must start below the log start |
| Retention by age | Any log start, if `retention.ms` was set | Checked with up to one wrong clock, which found bug 36 |
| Rule 4 in a joint membership | A learner's entry counted as the exit entry | Only a membership that is not joint does |
| Reports of lost data | Any report from that server. A damaged segment could have quarantined the node | Only the kind that was caused |
| Data loss | After a damaged file or a rollback, no other server lost data in that run | The victim changes once it runs a new incarnation that all groups have taken in |
| Labels | A follower could understate its index; an index at which no batch ended was not checked | Exact without a gap. `understate-applied-index` is caught |
| Retention | Any log start of a topic with `delete` | At least `retention.bytes` remain, which found bug 21 |
| Availability | A pending rollback could end the lasting fault early. A slow disk gave 90 s to all groups | It lasts. Only groups that the slow server led get the minute |
| Rollbacks | None while a node was unregistered (331ba4c) | Restored. 6,000 seeds biased to that case passed with no change to the product, so the limit had hidden no bug that they reach |
| Twins | None of a leader with uncommitted entries (3097094) | Restored, and a new fault replaces a server with a copy that is at most 300 ms old |
| New nodes | None while any restore was pending | Only while a snapshot or an overwrite is, whose promise needs a witness |
| Decommissioning | Never below three nodes | Down to two in the runs without data loss |

## Wrong checks

These failures were the simulator's own.

| Failure | Mistake | Correction |
|---|---|---|
| Acknowledged append not in the history | A replica committed and was removed in one batch, before the check saw it | Check removed replicas once more |
| Metadata group lost after one rollback | The operator had shrunk the cluster to two nodes, hence one voter | Keep three nodes |
| Rule 4 in a joint membership | Required a majority of the old voters, but the exit entry takes effect when appended | A majority of either side |
| Memory above the limit | Counted batches twice that the tail and the cache share | Count them once |
| Uncompacted record at the end | A purge committed during the comparison, or the record was still in the half-second cache | Wait for both |
| No append for 30 s on a leader with a slow disk | The one-minute rule lets it shed load for longer | A slow disk is not a lasting fault |
| No append for 30 s with a blocked bulk lane | The fault blocked all servers' lanes, not one server's | Confine it |
| An idle node stayed overloaded | The check called `IsInStep` off the loop, and the node cached that time for its next tick | Checks do not read the node's clock |
| Rule 4 in a joint membership, again | Required the exit entry on a disk. A leader commits under the new voters as soon as it has appended that entry, and any later leader needs their majority too | Appended by any replica |
| A healthy node was told to rebuild | A duplicate of an earlier incarnation's introduction arrived after two later processes had connected. The transport closes a replaced process's connections | Such control frames are dropped; those of the other lanes still arrive |
| Records deleted before `retention.ms` | Compaction had already removed them, or a fast clock had dated them after their expired successors | Only the surviving records have an age, which is at least that of any later record |
| Damage in an undamaged segment | It had been damaged as a compaction's output, under another name | The record of damage follows the rename |
| `TestGrowingGroupReplacesAWipedVoter` got no acknowledgement | With other random incarnations, balancing moved the leader that it appended to | It appends to the current leader |
| Two servers lost data at once | The timer of an abandoned rollback ended the exclusion of the next one | A rollback stays pending until its own timer |
