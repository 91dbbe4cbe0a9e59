# An undeletion made running members skip records, also of other topics

**Found by** a model that had not written the code, testing the fix of [a restored topic's missing checks](bug-restored-topic-is-not-treated-as-new.md). That fix caused it, so no release has it.

**How it showed.** A librdkafka member with default settings read two topics, and had committed nothing in a partition that had been empty. One topic was deleted and undeleted.
The member skipped 10 records in such a partition of each topic, and committed past them.

**Cause.** Every undeletion removed the members that held the topic. A removed member discards its positions, and without a committed offset it continues at the log's end.

**Fix.** An undeleted topic keeps `first_publication_group`, since which no other topic has had its name. A member that was checked after that stays, unless it may have found no committed offset:

- It got an assignment with the topic while that was deleted. A tagged field of the group's record keeps this for the next coordinator.
- An OffsetFetch with its client ID and host named the deleted topic, and a committed offset was withheld [that it still awaited](bug-offset-query-removes-running-member.md).

**Wrong guess.** The released term was to show whether another topic has had the name. It does so only if that topic's term became known, and an existing test failed. A deletion now sets `has_successor` in the earlier deleted topics of its name.
The term still counts, for a deletion by release 0.5.0.

**Rejected.** Marking every member at any OffsetFetch: a lag monitor would bring the bug back.

**Cost.** Two optional fields in the catalog and one tagged field, all of which release 0.5.0 ignores. A deletion rewrites each earlier deleted topic of its name once.

**Left.** The mark of an OffsetFetch is stored only with the group's next state. A member that was assigned before the deletion, asks for its offsets during it, and then changes its coordinator, stays and resets.
A member is still removed if the metadata group was recovered, or the released term rose for another reason, between deletion and undeletion. After a recovery, it now [gets fallback offsets](bug-undeletion-after-a-recovery-skips-records.md).

**Tests.** `TestUndeletionRemovesOnlyAMemberThatMayLackItsOffsets`, `TestSecondUndeletionDoesNotHideASuccessorFromItsMember`.

[A later fix](bug-consumer-gets-no-offset-during-deletion.md) gives such members their offsets, and has removed the marks, the tagged field and the first test.
