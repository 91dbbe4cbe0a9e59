# An offset query during a deletion made a running member skip records

**Found by** a model that had not written the code, testing the fix of [an undeletion's skipped records](bug-undeletion-makes-members-skip-records.md). No release has it.

**How it showed.** While a topic was deleted, a lag monitor on a member's host read the consumer group's offsets. Both had the default `client.id`.
After the undeletion the member was removed, and skipped 12 to 24 records in partitions without a commit, also of another topic.

**Cause.** Every OffsetFetch with a withheld offset marked the members with its client ID and host, although they had had their positions for long.

**Fix.** With each SyncGroup response, the coordinator notes the committed offsets that the member now needs: those of its partitions, except the ones that it owned when it joined.
An answered OffsetFetch or the member's commit clears an entry. Only an offset that is still awaited marks its member when it is withheld.

**Rejected.** Answering with the hidden topic's offset: a consumer with `assign()` would use it in a successor. A retriable error: `committed()` would block for as long as the topic can be undeleted.

**Cost.** A SyncGroup decodes the member's assignment and subscription, and an OffsetFetch takes the mutex once more. No format changes.

**Left.** The entries are in memory. A member is not marked if the deletion falls between its SyncGroup and its first successful OffsetFetch, and in that interval its coordinator also changes,
a response to it is lost, or another client with its ID and host fetches the same offset. It then stays and resets. In the same interval, such a client's query during the deletion still removes the member.

**Tests.** `TestWithheldOffsetRemovesOnlyAMemberThatAwaitsIt`. Its variant "first OffsetFetch" replaces "own OffsetFetch" of `TestUndeletionRemovesOnlyAMemberThatMayLackItsOffsets`, which demanded the removal of a member that had already committed.

**Replaced** by [a later fix](bug-consumer-gets-no-offset-during-deletion.md), with these tests, after a model had found this: A member that returns to its committed offset while the topic is deleted gets none, stays, and resets. The reversed test variant had guarded exactly that, and 0.5.0 has the bug too.
