# A restarted coordinator reported no offset for a deleted topic

**Found by** a model that had not written the code, testing [the fix for consumers that start during a deletion](bug-consumer-gets-no-offset-during-deletion.md).

**Symptom.** After a staggered restart, librdkafka consumers with `assign()` started while their topic was deleted. After the undeletion, 23 and 30 of 72 partitions resumed at the log end.

**Cause.** Such an offset is served only with a leader epoch, which came from the partition's last announcement. A node that had heard none took the term for 0, and answered "no offset".

**Fix.** Without a term the answer is `COORDINATOR_LOAD_IN_PROGRESS`. In the rerun all 72 partitions resumed at their offset.

**Rejected.** Serving the stored epoch unchecked: many clients store none, and Java ignores all Metadata below an epoch that is too high.

**Cost.** Such a consumer waits until that partition has had a leader, or the topic is purged.

**Test.** `TestOffsetOfADeletedTopicWaitsForTheTermOfItsPartition`.

**Related.** The same tester read that raising a restored offset to its log start removed that epoch, so a consumer could keep the offset in a successor. A deleted topic's raised offset
now has the partition's last epoch. `TestRaisedOffsetOfADeletedTopicHasALeaderEpoch` shows it.
