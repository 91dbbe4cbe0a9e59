# A consumer that asked for its offset during a deletion skipped records after the undeletion

**Found by** models that had not written the code, testing undeletions. Release 0.5.0 has it. No fault is needed.

**How it showed.** A librdkafka member returned to its committed offset while its topic was deleted. After the undeletion it reset to the log end, skipped 100 of 100 records, and committed past them.
So did a consumer with `assign()` that started during the deletion.

**Cause.** OffsetFetch answered "no offset" for a deleted topic. A consumer asks once, and then waits for the topic.

**Fix.** The offset is right after an undeletion, and wrong in a new topic of that name. A reader now gets it if something else keeps it out of a new topic (`kafka/coordinator/deleted_topic_offsets.go`):

| Reader | What protects a new topic |
|---|---|
| Any that names the partition, while a member of the consumer group holds the topic | The new topic removes that member |
| A consumer of Java, or of librdkafka from 2.1 | It gets a leader epoch of the deleted topic, also if the commit had none. The new topic's epochs are higher, so the consumer finds that this one ends at offset 0 |

An undeletion without a successor now removes no member. That replaces [two](bug-undeletion-makes-members-skip-records.md) [earlier](bug-offset-query-removes-running-member.md) rules, which guessed from client IDs which member had missed an offset, and their stored field.

**Wrong guess.** That a consumer with `assign()` would use the old offset in a successor, which was the reason to reject this fix twice. With real clients (librdkafka 2.16, and Java 4.4 with both protocols, each with both reset policies),
all six continued at offset 70 after an undeletion, and at offset 0 in a new topic with 20 or 200 records.

**Rejected.** Serving every request: admin tools must show that the offsets went with their topic, and other libraries check no epoch. The two libraries' consumers are told from their admin clients by `require_stable`.

**Cost.** `committed()` of those consumers shows an offset of a deleted topic until its name is reused or it is purged. Such a request scans the catalog's topics once.

**Open.** A consumer with `assign()` that checks no epoch, or librdkafka with `read_uncommitted`, gets no offset. An undeletion and a creation can both follow the same request, and need opposite answers.
`TestConsumerWithoutEpochChecksThatStartsDuringADeletionGetsItsOffset` is the expected failure. A consumer with `assign()` that has got the offset also keeps it if a *restored* topic takes the name and has that many records, as a running one does.

**Tests.** `TestMemberResumesAtItsCommittedOffsetUnlessItsDeletedTopicGetsASuccessor`, `TestConsumerThatStartsWhileItsTopicIsDeletedResumesAfterTheUndeletion`, `TestMemberOfTheConsumerProtocolGetsTheOffsetOfItsDeletedTopic`, `TestMemberGetsNoOffsetOfAnEarlierDeletedTopic`.
The first replaces the tests that demanded the removal of a member which had got no offset. It demands the offset itself, and the removal by a successor.
