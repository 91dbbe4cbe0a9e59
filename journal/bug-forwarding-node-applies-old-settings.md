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

**Still open.** Until its catalog arrives, such a node maps the key of an append without a named producer by the old group count, and
admits records by the old timestamp settings. The forwarded request does not say whether a key chose the partition, or which settings and
time the sender used, so a fix needs a new encoding; that was not tried. Confirming each append would stop appends with the metadata group.

**Tests.** `TestAppendIsNotRefusedByOutdatedSettings`, `TestUnconfirmedRefusalIsFinalOnlyIfEveryMissingNodeHasStopped`,
`TestLeaderRefusesABatchThatOutdatedSettingsAdmitted`; expected failures `TestLaggingNodeMapsAKeyByTheCurrentGroupCount`,
`TestLaggingNodeAppliesTheCurrentTimestampType`.
