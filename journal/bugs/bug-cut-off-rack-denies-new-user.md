# A cut-off rack gives a new user a fatal error

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** Java producers failed with `SaslAuthenticationException` or `TopicAuthorizationException` after the majority
had added their user or right. After a further right, librdkafka, kafka-python, aiokafka and the Java consumer exited.

**Cause:** The rack denied them by its old catalog, and clients take a denial for final.

**Fix:** A node may have missed changes from the loss of its metadata leader, while another node neither answers nor refuses
connections, until its catalog has caught up. That also covers the larger side of a partition, and the moments after its end.
Meanwhile the node resets a Kafka connection instead of denying a login, or a user who has no right yet. Any other denial becomes
a retriable error for that topic or consumer group. A connection that has sent with `acks=0` is not reset, because that would
discard its input uncounted. With five nodes and a right granted during a partition, all six clients saw a denial before the fix, and none after it.

**Failed attempt:** Resetting at every denial. Clients name all their topics in one Metadata request, so one forbidden topic stopped a producer's others, as
another such model showed.

**Cost:** In that state a wrong password looks like a network fault, and a forbidden topic like an offline one: Java's `send` to it
blocks for `max.block.ms`. A power loss of the metadata group's majority has the same effect.

**Test:** `TestCutOffRackGivesNoFinalDenial`, `TestCutOffRackGivesNoFinalDenialOfAFurtherRight`, `TestCutOffRackAnswersThePermittedTopicsOfARequest`,
`TestLargerSideOfAPartitionGivesNoFinalDenialOfALogin`, `TestOffsetsOfAnUnconfirmedRightGetAGroupError`, `TestNodeMayHaveMissedChangesUntilItsCatalogHasCaughtUp`.
