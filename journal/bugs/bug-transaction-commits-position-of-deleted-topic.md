# A transaction of KafkaJS or aiokafka committed a position in a deleted topic

**Found by** a model that had not written the code, testing clients. Release 0.5.0 has it too.

**Symptom.** A member had fetched 100 records when its topic was created again with 300. Its transaction then committed offset 100, and the member skipped the first 100 new records.

**Cause.** These libraries send TxnOffsetCommit without a member or generation, and every check for a reused name looked at the request's member.

**Fix.** Such a commit for a reused name is judged by all members. It gets `UNKNOWN_MEMBER_ID` while one holds the earlier topic. It also does if nobody holds the new topic or has committed that partition,
and the membership changed within five minutes, because the sender may have been removed. All of that is stored state, so it holds under a new coordinator.

**Rejected.** Acknowledging the commit without storing it would keep such a pipeline running, but duplicate its output if the position was in the new topic. A fixed period after the removal would refuse the member's valid commits after its rejoin.

**Cost.** The application must abort the transaction, as with Java. aiokafka's producer treats the code as fatal.

**Left.** Once a member has the new topic, an old position looks like its own. That member has its own position by then, so records are skipped only if the partition changes hands before its next commit.

**Tests.** `TestTransactionWithoutAMemberCommitsNoPositionOfADeletedTopic`, `TestTransactionWithoutAMemberCommitsToARecreatedTopic`, and the expected failure `TestTransactionWithoutAMemberCommitsNoOldPositionAfterTheRejoin`.
