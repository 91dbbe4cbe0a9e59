# A restarted replica never finished a compaction under the delete policy

**Found by** a model that had not written the code, testing the core under faults. 0.3.0 has the bug.

**Symptom.** A replica was down during a compaction and the following change to the delete policy. As the leader, it later served all 20 values
of a key; after the next leader change, reads returned only the last. To a reader, the previous settings deleted records after the change had
succeeded. Only replaced values below the committed compaction point differ, but they do so until retention removes them.

**Cause.** Only process memory recorded that passes outlast the compact policy (`outlastsCompactPolicy` in `node/compactor/settings.go`). After
a restart, a replica could not tell a compaction that its peers had finished from a cancelled one, and kept the records.

**Failed attempt.** An [earlier fix](bug-compaction-by-previous-settings.md) finished every such pass after a restart, and so lost records
that a cancellation had saved.

**Fix.** From cluster version 4, the stored settings that end the compact policy have a pending `compaction_end` (`node/group/compaction_end.go`).
The leader raises its point to the highest through which any member has compacted, and every replica compacts that far, restarted or not. Once the
in-step followers have ended their passes, the command has the leader make the point final, and succeeds when the leader has reached it. No later
leader or command raises it, so a record that the leader holds at the success is not removed. A compaction that no replica has finished is still
cancelled by their restarts, and settings that an earlier build has stored start no pass.

**Rejected.** Storing the committed compaction point, which would end cancellation. Following the most compacted member at any time: one that
returns would make the others remove records that they had served since the change.

**Cost and limits.** Ending the compact policy takes one more round of calls, and usually two more entries per group. A replica that was down serves
the replaced values until its pass has ended, as under the compact policy; a change of the settings waits for that pass if the replica leads.
Earlier builds ignore the member, and as leaders drop it with the next change of the settings, which restores the old behaviour.

**Still open.** If only unreachable replicas have finished the pass, and all others restart before theirs, the change succeeds as a cancellation.
The returning replicas lack the replaced values, which disappear while one of them leads. The others must keep them, so a fix would have to fetch
the range again. Before `finalize-upgrade`, ending the compact policy cancels every pass, as before.

**Failed attempts at that.** A follower whose files are compacted beyond the final point suspended them, so that backfill replaced them. That restored
the values in the test, also across a restart. Done once per process, it left them missing when the backfill was delayed by 45 s, because a suspended
file that is readable is served again. Repeated until it succeeds, it never ended once a recovery had copied the compacted replica to the others: both
followers reopened the gap every second, so the leader had the only complete copy. A follower must first learn that a peer's files are less compacted,
and no message says so for an unfinished pass. Neither attempt repairs a replica while it leads.

**Tests.** `TestReplicaThatWasDownFinishesACompactionUnderTheDeletePolicy`, `TestReturningReplicaRemovesOnlyWhatItsPeersHaveRemoved`,
`TestRestartedLeaderFinishesItsFollowersCompactionBeforeTheChangeSucceeds`, `TestCompactedReplicaThatReturnsAfterTheChangeCausesNoPass`.
`TestSoleCompactedReplicaRegainsTheValuesOfACancelledCompaction` is an expected failure.

**Later.** [A committed point became irrevocable](../irrevocable-compaction.md), which replaced most of this fix.
