# A committed compaction point is irrevocable

**Problem.** Ending the compact policy cancelled the passes of replicas that restarted, and no others. If the only replica that had finished was down,
the change succeeded, and that replica later served fewer values than its peers. Four fixes ([1](bugs/bug-cancelled-compaction-resumes.md),
[2](bugs/bug-restarted-replica-skips-compaction.md), [3](bugs/bug-restarted-leader-confirms-policy.md), [4](bugs/bug-finalization-resumes-compaction.md)) had added a
flag per process, a pending and a final end point, and a second round of calls to the followers. None could ask a replica that was down.

| Option | Result |
|---|---|
| Fetch the removed values again | Tried twice before; it never ended after a recovery, and repaired no leader |
| Wait for every replica before the change succeeds | One dead node blocks every change of the policy |
| **Every replica compacts to the committed point, under any policy** | Chosen: the replicas agree because the point is in the log |

**Design.** The target of a pass depends only on replicated state. A change that protects more records waits until the leader has reached the previous
target, and until the followers in step report the same in their progress. The command therefore calls only leaders. It names that in the request
(`requires_leader`), because a node of 0.4.0 asks followers too, and a follower must answer it.

**Stored cancellations.** Release 0.4.0 stored one implicitly, as settings without the compact policy. Its member `has_resumed` already meant that only
`compaction_limit` counts, so every new settings entry sets it, and converts an implicit cancellation into a limit. No format changes, and 0.4.0 reads the
entries correctly. A `compaction_end` that is still pending cancels nothing, because its command has not succeeded.

A restore without the compact policy stores a cancellation when it creates the replicas. They all start from the same records, so they agree, and it is the
one way left to get back values from before a mistaken compaction. A leader used to store that a second later, which raced with a change of the policy.

**Wrong guess.** The first version computed the limit for a proposed point from that point alone. A point below a cancelled one would have ended the
cancellation. It was found by reading, before it ran.

**Cost.** A restart no longer stops a mistaken `topic compact`. During an upgrade, a restarted leader of 0.4.0 can still cancel one.

**Corrections.** A test on real processes found three regressions against 0.4.0, two of which the first version had accepted as costs:

| Scenario | Result | Cause | Change |
|---|---|---|---|
| 0.3.0 restores a topic with the delete policy; upgrade | 190,000 of 230,000 records were removed | That release stored no settings in a restored group | Such a group counts as having the limit that a restore stores now, and its leader stores it. A restore therefore always stores one |
| The same restore by this release; recovery from a copy without a WAL | The same | The recovery took a survivor's compaction point, but not its settings, which have no version | A copy without settings takes the survivor's |
| A follower of 0.4.0 is down during the change | It never compacted, and later changes timed out | It compacts only through `compaction_end` | Every settings entry has the allowed point there |

**Tests.** `TestSoleCompactedReplicaReturnsToPeersWithTheSameValues`, `TestRestartedReplicasFinishACompactionBeforeTheDeletePolicySucceeds`, and
`cancelled_compaction_test.go` for stored cancellations.
