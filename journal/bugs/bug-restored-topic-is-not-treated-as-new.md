# A restored or undeleted topic missed the checks of a created one

**Found by** models that had not written the code, testing the operator's tools and rights. No fault is needed, except for the last row.

| Symptom | Cause | Fix |
|---|---|---|
| A member of a consumer group kept its position, skipped 70 records of the restored topic, and committed past them | A successor was a topic whose first group ID is above the member's last check. A restore assigns those IDs long before the name, and an undeletion assigns none | Taking the name consumes one group ID, which the topic keeps as `publication_group` |
| A second restore of one backup had lower leader epochs than the topic before it, and librdkafka stalled silently | Only a replica without a term started above the released one | The topic has a `previous_term`. Elections jump above it, and a leader at or below it steps down |
| In another cluster, a user who had once been revoked got 403 for its own named producer. So did every user once authentication was turned on | An owner depends on how often its name was revoked. The anonymous owner counted as another user | The restore stores a translation of the owners that differ, for the offsets from the backup. An anonymous producer goes to its first user. The leader logs the producer's state with the new owner, which keeps its remembered appends |
| After a recovery of `metadata`, the fenced copies of a restored topic were refused as "from another lineage" | A restore starts a generation of terms, and the catalog did not know it, so the recovery started in the same one | The end of any restore records its highest term. Participants also report the terms that other nodes have announced, for restores by release 0.5.0 |

A whole restore also dropped `inherited_ends`, and now keeps it.

An undeleted topic holds elections only if another topic has had its name since. It approaches a far higher term in steps of half a generation, because a log that skips a whole one counts as recovered, with a possible loss.

**Rejected.**

- A map of topic identities in each member: memory for each member and topic, and a new stored field, where one number in the catalog suffices.
- Importing the backup's revoked owners, as a whole restore does: that would release the user's producers in all other topics of the target.
- Rewriting the owners in the snapshot: evicted producers are in files, which the checkpoint names by their content.

**Wrong guess.** The outdated term first lived in the election state, which every election resets, so a group stopped after one step.

**Cost.** An undeletion removes the members that got the topic's partitions during the deletion, because they have found no committed offset. At first it removed all that held them, which [skipped records](bug-undeletion-makes-members-skip-records.md).

**Left.** A topic translates at most 10,000 users, and none in a cluster below version 6. A consumer with `assign()` that asks for its offset while the topic is deleted gets none, and resets after an undeletion.
Its requests equal those of one that waits for a new topic of that name, to which the old offset would do the same harm, and a retriable error would stop its other topics until the purge.

**Tests.** `TestMemberIsRemovedWhenARestoreOrAnUndeletionReusesItsTopicName`, `TestRestoredTopicExceedsTheTermsOfAnEarlierRestore`, `TestUndeletedTopicExceedsTheTermsOfItsSuccessor`,
`TestOutdatedTermOfALaterGenerationIsExceededWithoutARecovery`, `TestNamedProducerContinuesUnderItsCurrentOwner`, `TestRestoredTopicTranslatesTheOwnersOfRecreatedUsers`, `TestFinishedRestoreRecordsTheTermsOfItsGroups`, `TestWholeRestoreKeepsWhatATopicHasInherited`.
