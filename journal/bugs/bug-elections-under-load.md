# Load caused elections, and repeated them

**Found by** a model that had not written the code, testing a burst from 2,200 producers, and by the audit's `overload` scenario.

**Symptom.** In one run of the burst on a busy host, running peers counted as down for 1 to 3 s, and 640 groups changed leaders 571 times,
up to 4 times a minute. In the audit, four groups elected again as "leader unreachable" with no peer down.

**Causes and fixes.** Each was reproduced in the simulator.

| Cause | Fix | Test |
|---|---|---|
| Only the observer's own loop delay extended a peer's silence timeout | So does the delay that an overloaded peer with waiting appends reports | `TestOverloadedLeaderSurvivesAPauseAndIsReplacedOnceKilled` |
| An election had 500 ms for two serial writes, so a second candidate split the vote or deposed the winner | Its timers add the write delay of the fastest majority, and a voter grants no other pre-vote meanwhile | `TestSlowDisksElectALeaderInOneTerm` |
| A group's heartbeats wait behind all groups' entries, and timed out after 5 s | The timeout adds the lane's queueing delay, which grows only while frames arrive | `TestDeepQueueOnSlowLinksChangesNoLeader` |
| Voters learned the winner from its first entry, behind the same queue | It sends a heartbeat on the control lane | `TestVotersLearnTheWinnerDespiteADeepQueue` |

The third gives the audit's message with no peer down. That run's logs were not available, so it is a likely cause and not a proven one.

**A later cause.** On a host with a load average of 200 on 32 cores, the burst still took live peers for down, and changed leaders twice within a minute.
Keeping the extension for the whole overload did not stop the first (`TestPeerTimeoutStaysExtendedWhileAnOverloadedNodeHasNoQueue`). The log then showed refusals,
not silence. The transport closes a connection after 3 s without a frame, and counts a reconnection of over 100 ms as refused. Both timeouts now
grow by 4 s under overload (`TestSlowReconnectionOfAnOverloadedPeerIsNoRefusal`). In one further run at that load, no leader changed.

**Links that take seconds per frame.** The queueing delay grew only when a frame arrived, and only to 30 s, so at 40 kB/s every group elected again.
It now also grows for up to 15 s between frames, unless the lane refuses frames, and to 5 minutes in all. A follower whose heartbeat is overdue sends
a probe, because it may have nothing else in flight (`TestLinkThatTakesSecondsPerFrameChangesNoLeader`, `TestOneBatchThatTakesSecondsChangesNoLeader`).
Growth between frames alone only postponed the elections to 35 s. Heartbeats on the control lane were rejected by reasoning: they would make a
follower that receives no entries count as in step.

**Checks.** The simulator and the audit now apply the one-minute rule to every change that no fault explains. Load and slow disks
are no such fault (`TestLoadAndSlowDisksKeepTheOneMinuteRule`). Small frames no longer bypass the simulator's slow uplink.
In runs that force transfers, "higher term" counts as forced: in 14 of 500 seeds the target lost its election.

**Wrong guess.** Smaller frames on a slow lane changed nothing. The test had failed because the simulated lane dropped frames instead of queueing them.

**Left open.** Uncommitted entries beyond the WAL's limit, a quarter of the memory, count as a stuck flush and move leaders. The simulator showed it
once with 2 MiB nodes, and a later attempt did not; the queue tests use 16 MiB. Requiring a pending sync for that verdict was undone: the WAL then outgrew its bound.
A leader's uncommitted entries have since been [bounded](bug-uncommitted-entries-exceed-memory.md).

**Cost.** An overloaded leader that loses power or its network is replaced up to 4 s later; a killed one is noticed at once. On slow disks,
a failed election is repeated up to 8 s later. If the live lane accepts frames and delivers none while the control lane works, an idle
leader is replaced after 20 s instead of 5, and one with appends still within 3 s (`TestLeaderWhoseLiveLaneDeliversNothingIsReplaced`). A link that
delivers no frame for 20 s counts as broken.
