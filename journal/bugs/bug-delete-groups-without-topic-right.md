# DeleteGroups deletes offsets of forbidden topics

**Found by:** a model that had not written the code, testing access rights.

**Symptom:** A user who was refused OffsetDelete for a topic deleted the same offset with DeleteGroups.

**Cause:** Only the right on the consumer group's name was checked.

**Fix:** The user needs `consume` on every existing topic with an offset in the group, or gets
`TOPIC_AUTHORIZATION_FAILED`. The check and the deletion happen under one lock.

**Cost:** A cleanup job needs the right on those topics.

**Test:** `TestDeleteGroupsNeedsTheRightOnEveryTopic`.
