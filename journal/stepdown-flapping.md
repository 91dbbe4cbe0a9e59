# Moves that help nobody, and loss on client links

The outcome rule of [stepdown-by-outcome.md](stepdown-by-outcome.md) still moved leaders between equally overloaded nodes, and missed packet loss on client links.

## Hard cases

`test/sim/flapping_test.go`, three nodes and six groups in virtual time. `PACELOG_FLAPPING_SEEDS` sets the number of seeds. The figures are the seeds that fail.

| Case | Fails if | Before | After |
|---|---|---|---|
| All disks overloaded; each draws a delay of 40 to 1,500 ms every 2 s | Any group moves | 13 of 16: 11 for `disk failure`, 2 for `appends failing` | 0 of 40 |
| All processors starved; each draws stalls of 20 to 120 ms every 2 s | Any group moves | 0 of 16 | 0 of 16 |
| The nodes stall in turn, for 15 s each | A group moves three times in 3 minutes | 2 of 16 | 0 of 16 |
| A node stalls while it leads over a third of the groups | The same, or the groups end uneven | 16 of 16 | 0 of 16 |

| Cause | Change | Gain by itself |
|---|---|---|
| Long writes come at different times, so a peer between two of its own looked five times as fast | An overloaded peer counts only against a hung disk | From 6 of 12 seeds to 1 |
| The fallback gave groups to a peer that refused appends too. On 12 servers, 46 went to one that was shedding load | It skips such a peer, and in an overload one with a queue or a backlog | From 1 of 12 to 0, only with the backlog |
| A write that waited 10 s behind the node's own flushes counted as hung | Hung means 5 s without any progress of the disk | From 7 of 16 to 0 of 40 |
| An overloaded node left its link misses out of its report, and so looked better than a peer that was not flagged yet | The report has every miss. Only the node's own verdict omits them | See below |
| A node that was not flagged took its misses for its own fault | Load is also suspected once a third of the peers are overloaded | See below |
| The quarantine was extended only at four times the peers' misses, so a node that stalled every 45 s got groups again | Twice suffices to extend it | From 2 of 12 to 0 |
| An unfit node gave away all its groups, which made the next one unfit. In one seed, groups moved 4 to 6 times in 5 minutes | It first hands over only its excess of traffic, and waits for a new miss | From 16 of 16 to 0; not measured alone |

The two rows without a figure come from real processes, and were measured only together: three nodes and the generator on two cores, with 500 groups at 40,000 appends/s
(`saturated-cpu.yaml`). In alternating runs, ended at 33 s, the old code moved 334, 0 and 0 leaders, and the new code none.

Two attempts at the excess rule failed in 6 of 12 and 13 of 16 seeds. Both allowed one attempt per episode, and only at twice the peers' traffic. The misses from before
a balancing move then made the node give up the rest, and a ratio of 3 to 1.5 did not count. The rule costs a node with a real fault and 1.7 times its peers' traffic 4 s more for the rest of its groups.

Extending the quarantine at any miss was rejected by reasoning: on noisy hosts no node would ever return.

The 12-server run also moved groups from three machines that were really slower: one took 0.4 MB/s beside peers at 25. Those moves stay.

## The older detectors

| Detector | Fate |
|---|---|
| The planner's case for an overloaded node, and its own quarantine | Deleted. The miss share decides, and `overload` is its label |
| The planner's case for a slow link, and its check against lucky probes | Deleted. The group's fallback decides, after the same voter has been faster for 2 s. With loss on all nodes, 0 of 80 runs moved a group |
| Queueing beside a peer with half the traffic | Kept. It is balancing, and shares its test with the excess rule. As a miss, it would wait 3 s and quarantine a healthy node |
| The sample histories | Kept. They are the disk's input to the miss share, extend timeouts, set the WAL's priority, and fill the heartbeats that 0.4.0 reads |
| `LinkProber` | Kept. The forced stepdown of a leader that cannot commit needs it |

**A slow link now loses its groups after 4.25 s instead of 2.25 s** (150 kB/s, virtual time). With the fallback's 5 s it took 7.25 s. One timeout of 3 s for all candidates
let 1 of 40 seeds of the overloaded disks move a group. The two further seconds let the miss share move a quiet group first, through the same queue and to the node that
then won the other elections. Such transfers now wait for the groups with slow commits.

### Each remaining detector, switched off

To see whether the outcome rule covers any of the rest, each was disabled alone, and 69 leadership tests of `test/sim` and `internal/node` were run. All pass with none disabled. **None could be deleted.**
The last column is from reading the code.

| Disabled | What fails | Why the miss share does not cover it |
|---|---|---|
| No commit for 2 s beside a faster majority | 6 tests, such as `TestLeaderThatCannotCommitStepsDownWithinItsMinute` | It is a forced stepdown, which must not wait for the minute or for a transfer |
| A WAL write that stalls for 1 s | 3, such as `TestOnlyAHungWriteChangesTheLeaderAgainWithinAMinute` | Also forced |
| Failing appends on an overloaded node | 2, such as `TestNearlyStoppedLeaderYieldsToBusyFollowers` | The outcome rule gives an overloaded node's groups only to peers with headroom |
| A replica that admits nothing for a reason of its own | 2, such as `TestLeaderAtItsCompactionBoundYieldsOnlyToAFollowerThatCompacts` | The share is per node, and this node is not late |
| Slow commits beside a voter with faster links | `TestGroupsLeaveADegradedUplinkOnceAndReturnAfterItsRepair` | The node's own load could explain its round trips, and a transfer would wait in the same queue |
| A faster majority beyond a broken link | 2, such as `TestSlowLeaderYieldsToAMajorityBeyondItsLinks` | An unreachable peer reports no share |
| Queueing beside a peer with half the traffic | None of them, but the scenario below | A node whose own traffic fills its link omits those misses, and does not balance either |

The last looked deletable twice. No test with nodes needs it; only the planner's unit tests have its inputs. And `hot-groups.yaml` passed without it, at a p99 of 17 to 18 ms, because leaders now compress its telemetry until it fits the link.
The scenario now uses random bytes. Three alternating runs each, on 5 cores of a shared host, of 450,000 appends:

| | Leader changes | Median, ms | Appends above 50 ms | Failed |
|---|---|---|---|---|
| With the detector | 6, 6, 6 | 10, 9, 9 | 52,647; 46,156; 48,448 | 0 |
| Without | 0 | 5,145; 5,177; 5,046 | 379,276; 378,871; 377,720 | 25,616; 26,913; 24,935 |

## Loss on client links

The kernel counts each socket's data segments and retransmissions. Once a second, the Kafka server reads them for up to 2,048 connections that have had a new Produce response.

| Estimator | Verdict |
|---|---|
| Retransmissions over segments, for the node | One busy client on a bad link decides it |
| The median over connections | It is 0 at a loss of 1%, since most connections have a few responses per window |
| Omit the worst few hosts | Any fixed number is too small for a fleet |
| Hash the hosts into 32 buckets, and take the lower quartile of their rates over 20 s | Chosen. It needs no state per host, and about 44 bad hosts to be wrong |

The rate counts twice, for the request. A fleet on mobile links has loss on every node, which must neither move groups nor hide a stall. So the loss joins the miss share only after three
evaluations in which half of the peers showed under a quarter of it. They report an upper bound, (losses + 2) / segments, as a second varint of peer message 15. A peer without producers
therefore proves nothing, and a topic whose clients are all mobile does not travel around idle nodes.

Three processes in a network namespace, 1,500 appends/s from 61 addresses, loss by nftables on the Kafka port, one run each on a busy host:

| Loss | Node 1 leads nothing after |
|---|---|
| Node 1, 5% in both directions | 8 s |
| Node 1, 1% in both directions | 21 s |
| Node 1, 5% toward it only | **Not within 35 s.** A later request acknowledges the response, so the node retransmits too little |
| All nodes, 3% | No move |
| Node 1, 30% toward 7 of the addresses | No move |

## What remains

- A node without groups has no client traffic, so it returns after each quarantine and loses packets for another minute. The quarantine doubles up to 16 minutes.
- Behind fewer than three proxies, client loss is not attributed. HTTP connections are not sampled.
- If most of one node's clients are on bad links, and its peers serve other, clean clients, its groups move without a gain. Only the quarantine limits the repetition.
- A flush without progress for 5 s at a full WAL, and a background job of 15 s, still count as a disk failure beside overloaded peers. No run showed either.
