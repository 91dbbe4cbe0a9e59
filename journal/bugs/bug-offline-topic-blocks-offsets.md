# An offline topic stops a consumer's other topics

**Found by:** two models that had not written the code, trying to break the fixes for clients: one with crashed nodes,
the other with a power loss.

**Symptom:** With the metadata group and one of its two topics down, a Java consumer exited in `commitSync`, and a
librdkafka consumer did not start.

**Cause:** [Offsets need a confirmed topic](bug-offsets-of-recreated-topic.md), no leader could confirm that one, and
clients retry the whole request.

**Fix:** A deleted topic's name now stays reserved until a majority of each group of
the offsets topic knows of the deletion. A coordinator therefore asks its own group's voters: if a majority has no newer
catalog, no topic has been recreated, and it serves every commit and fetch.

**Failed attempt:** The first rule for silent nodes took the commits that continued the stored offset, and refused
OffsetFetch. A starting consumer then waited for all its topics, and a commit for a successor behind a partition was
acknowledged and later read -1.

**Cost:** While a group of the offsets topic lacks a majority, a deletion has an unknown outcome and its name stays
reserved. A metadata leader of 0.3.0 does not wait for that, so while a peer [may run it](bug-offsets-after-restart-behind-partition.md), the
offsets of an offline topic are refused retriably.

**Tests:** `TestOfflineTopicKeepsItsOffsetsWhileTheMissingNodesAreStopped`,
`TestRunningConsumerCommitsAnOfflineTopicWhileANodeIsSilent`,
`TestStartingConsumerFetchesAnOfflineTopicsOffsetWhileANodeIsSilent`, `TestCommitSurvivesARecreationBehindAPartition`,
`TestNameStaysReservedWhileACoordinatorIsCutOff`, `TestTopicNamesNeedAMajorityWithoutANewerCatalog`.
