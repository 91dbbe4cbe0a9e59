# kafka-python skipped records of a recreated topic

**Found by** a model testing recreated topics with eight client libraries.

**Symptom.** A member of a consumer group had read 30 records. The topic was created again with another partition count and 100 records, of which the member read 70.

**Cause.** The coordinator removes such a member at its next heartbeat or commit. If that commit is the one that precedes its own rejoin, kafka-python has already decided to keep its positions, and returns as a new member that nothing marks.

**Fix.** A commit of that library gets `ILLEGAL_GENERATION` instead, after which it keeps its member ID. It is then still marked when its next heartbeat removes it, and that does discard its positions. The fourth refused commit removes it too, so one that commits more often than it sends heartbeats does not rejoin for ever.

**A second path,** found by a model testing that fix. A member that notices the deletion rejoins, but never applies its empty assignment if that arrives after its poll has ended. The coordinator then took the topic for released.
It now counts such a member's deleted topics as held until its next heartbeat, which that client sends only after it has applied an assignment. That list was only in memory, so a new coordinator lacked it.
It is now a tagged field of the stored member, which earlier releases ignore. The heartbeat that clears it costs one more write of the consumer group's state.

**Rejected.** The same code for all clients: those that drop their member ID would leave a member behind, and the rebalance would wait for its session. Marking the next new member with that client ID and host: a guess, and wrong behind a proxy.

**Cost.** Until the heartbeat, the member reads from its old position, and cannot commit. With kafka-python 3.0.12 and a heartbeat every 14 s, it now read all 100 records, 70 of them twice; release 0.5.0 gave it 70.

**Left.** Four rebalances in a row, each before any heartbeat, still defeat this. A consumer outside a consumer group that sends no leader epoch cannot be told from one that seeks to that offset.

**Test.** `TestKafkaPythonIsRemovedByAHeartbeatAfterItsRefusedCommit`, `TestKafkaPythonHoldsADeletedTopicUntilItsNextHeartbeat`, `TestKafkaPythonHoldsADeletedTopicAcrossCoordinators`.
The expected failures are `TestKafkaPythonThatSendsNoHeartbeatCommitsNoPositionOfADeletedTopic` and `TestConsumerWithoutAnEpochKeepsNoPositionInARecreatedTopic`.
