# Four tests that failed now and then

**Found by** the models that [searched for flaky tests](../flaky-tests.md). Each failure was reproduced again for this entry, on a host with a load average of 50 to 290.

## `TestRollingRestartFailsNoAppend`: fixed in the command

**Cause.** A cluster that is founded with three nodes promotes two more metadata voters about 1.5 s after they have joined. In 3 of 3 runs the status was healthy
until then, and for 0.1 to 0.3 s afterwards it listed the two as not ready, or no node was safe to stop. Both answers are true of a joint membership.
`rolling-restart` took one such answer as final, as it would have for an operator who had just added nodes.

At a load average of 160 it failed once more, because one node reported an overload 5 s after its start. That answer was true as well.

**Fix.** Before a new run, the command waits up to 15 s while replicas move, or a node is not ready or overloaded. The test's extra wait is removed.
A host that stays overloaded can still fail it.

**Cost.** During a long rebalancing the command starts 15 s later, and can still meet a membership change.

**Tests.** `TestRollingRestartWaitsForThePromotionOfVoters` and `TestRollingRestartWaitsForABriefOverload`.

## F07 and `TestAdminCommands`: the stall is a second fault

A script sent SIGSTOP for 0.6 to 1 s, about every 2 s.

| Stalled | `TestAdminCommands` | F07 |
|---|---|---|
| All processes at once, as on a suspended host | 0 of 15 runs failed | 0 of 5 |
| One random process | 11 of 33 | 2 of 2 |

A node excuses its own pause, so a stall of the host changes no leader. One node that is silent for longer than the peer timeout looks like a power loss.
In F07 a link is already cut, so the leader either was that node or lost its majority. `TestAdminCommands` failed at six different assertions, with answers
such as `not ready`, `did not answer` and `no leader answered`.

Nothing is changed. A timeout above 1 s would delay every failover after a power loss, and retries would let the tests accept a needless election.

## F08: the first round had no bound

**Cause.** The load ran at its full rate until a poll had seen enough appends in every partition. On seven shared cores, the first round stored 499 MB instead of about 40, so the second was not five times as large.

**Fix.** A partition slows down by itself at its share of the first round. The sizes and assertions are unchanged.

## F03 on a slow disk: open

**Cause.** If a node's fastest WAL write takes over 2 ms, compaction without a debt gets 256 KiB/s for as long as a backfill lasts, its pauses included. With 3 ms added to
each sync, a copy of `TestF03SnapshotSpansSeveralCompactions` saw 2 compaction points, and the test requires 3.

**Failed attempt.** Letting compaction use the pauses on any disk gave 33 points. But it takes latency that [a catch-up on slow disks](bug-catch-up-misses-latency-target.md)
already lacks. These figures are from the scheduler's model of one node, with a disk of 20 MiB/s and 4 ms:

| Pause between reads of 256 KiB | Backfill, MiB/s | Compaction, MiB/s | p99 of a WAL write, ms |
|---|---|---|---|
| 20 ms | 7.3, then 6.3 | 0.25, then 4.7 | 22, then 24 |
| 200 ms | 1.2, then 1.1 | 0.25, then 11.4 | 20, then 28 |

The rule stays, because a compaction that falls behind stops yielding anyway. Using the pauses only while commits are on time is untried.

**Test.** `TestCompactionUsesASlowDiskThatABackfillLeavesIdle`, an expected failure.

## `TestRequests`: a request for a closed connection

**Cause.** The test repeats a deletion at once after the node has closed its connection. franz-go once refused that with "the broker connection has died", and the node logged no second request, so the client had not yet discarded the connection.

**Fix.** The repetition uses a new client, and must still succeed at its first attempt.

## Three tests that were wrong

| Test | Wrong assumption | Failed in | Now |
|---|---|---|---|
| `TestStatusStaysHealthyWhileReplicasMove` | A new node has finished its start before it gets a vote. The status reports one that has not, on purpose | 1 of 3 runs of its package on loaded cores, 0.8 s after a node's start, and 0 of 24 runs alone. The cause is from the log and the code | The nodes start in maintenance mode, and the moves follow. The assertion covers both phases |
| `TestStalledTailYieldsItsMemoryToARead` | Only the tail can be revoked. A pause of 250 ms makes the test's read a stalled transfer too | Once under SIGSTOP, and 12 of 36 runs with a sleep before a third of the responses | Revoked reads are counted apart, and must have taken 250 ms: 0 of 36 |
| `TestStatusWarnsOfExpiringAndInvalidCertificates` | The node is never overloaded for a moment | Never; found by reading | `cluster status --wait` |
