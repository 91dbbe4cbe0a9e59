# A restored snapshot elected a log that it knew to be shorter

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** Of five voters, the restored one reached the only running holder of an append. After 5 s it helped to elect a
node without it.

**Cause.** The vote floor expired, in case its holder could not win. A replica that was created after the start had none.

**Fix.** The floor lasts while a voter with the longer log answers. After any restart, a replica that starts from a checkpoint
gets one too.

That first version failed in the simulator: a deposed leader whose large packets were dropped answered polls, and its uncommitted
entry blocked the election for good. A former leader that has not restarted now reports only what it may have committed
(`TestVoteFloorOmitsWhatADeposedLeaderNeverCommitted`). Any other holder has [a timeout](bug-vote-floor-blocks-majority.md).

**Cost.** A majority that includes a restarted node elects no leader until that node has copied a longer log that it alone reaches.

**Tests.** `TestVoteFloorLastsWhileTheLongerLogAnswers`, `TestReplicaFromACheckpointHasAVoteFloorAfterARestart`.
`TestSnapshotWithoutAReachableHolderDoesNotVote` is an expected failure.

**What cannot be fixed.** Take voters A, B and C. In one run, A loses power, and B then fails for good. In another, A continues,
commits an append with B, is restored to a snapshot from the moment of that power loss, and B is down. A and C have the same bytes
and receive the same messages in both. The first run is the loss of a minority, so they must elect a leader; the second then loses
the append. The same holds for a copy of a running node that is written over the original, and for all voters restored to one
point. Only a counter outside the disk could tell the runs apart.
