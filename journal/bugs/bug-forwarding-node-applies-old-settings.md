# A node without a replica judged HTTP appends by its old catalog

**Found by** a model that had not written the code, testing the core. Release 0.3.0 shows it too.

**Symptom.** A topic change succeeded while one of five nodes was paused, down, or without its link to the metadata leader. That node
then answered a valid append with a final 413 or 400, accepted a keyless record for a compacted topic, or mapped a key by the old group count.

**Cause.** The change waits for the groups' logs, which only replicas read. The leader did not check forwarded batches.

**Fix.** Before it refuses an append by settings or by the group count, the node confirms its catalog
[as before a denial](bug-outdated-node-denies-valid-user.md), and tries again if the topic has changed. An unconfirmed refusal is 503,
unless every missing node has stopped. The leader checks the size and keys of a forwarded batch. It answers with the existing error for a
stale group count, on which the sender retries with its next catalog, so no format changes and a stored attempt is still found.

**Cost.** A refusal takes a round trip to the metadata leader. An accepted append takes none, but the leader parses a forwarded batch of a
compacted topic twice. A node whose catalog stays old answers an invalid append with 503 `stale_partition_count` after its timeout.

**Second fix.** Such a node still mapped the key of an append without a named producer by the old group count, and admitted records by the
old timestamp settings. An append now carries the group count by which its keys were mapped, and the leader compares it with the count in its
log, as for a named producer. It also carries the time at which the batch was built, by which the leader checks the timestamp type and limits.
Earlier builds ignore both fields, so they need no cluster version. A node that is elected while an append waits checks that batch again too.
The refused sender gets the next catalog from any peer, so no metadata leader is needed. Each attempt assigns the server's timestamps anew:
those of the first could be too old for `message.timestamp.before.max.ms`. The remaining settings of an append concern only compressed batches,
which the HTTP API does not build.

**Rejected.** Confirming each append, which would stop appends with the metadata group. Checking by the leader's clock, which would refuse valid
records for clock skew. Setting the timestamp type on the leader, whose own settings can be the older ones.

**Cost and limits.** Such an append waits until sender and leader have the same settings, at least 50 ms. The check needs this fix on both nodes.
A group whose log keeps a higher count or another timestamp type of an [undetected abandoned catalog](bug-abandoned-catalog-outranks-settings.md)
refuses such appends too.

**Tests.** `TestAppendIsNotRefusedByOutdatedSettings`, `TestUnconfirmedRefusalIsFinalOnlyIfEveryMissingNodeHasStopped`,
`TestLeaderRefusesABatchThatOutdatedSettingsAdmitted`, `TestLaggingNodeMapsAKeyByTheCurrentGroupCount`,
`TestLeaderRefusesALowerGroupCountWithoutAProducer`, `TestLaggingNodeAppliesTheCurrentTimestampType`, `TestLeaderChecksTimestampsByTheSendersTime`,
`TestNodeThatIsElectedDuringAnAppendAppliesTheCurrentSettings`, `TestRepeatedAppendGetsANewServerTimestamp`.
