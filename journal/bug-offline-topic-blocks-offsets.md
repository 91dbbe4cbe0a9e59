# An offline topic stops a consumer's other topics

**Found by:** two models that had not written the code, trying to break the fixes for clients: one with crashed nodes,
the other with a power loss.

**Symptom:** With the metadata group and one of its two topics down, a Java consumer exited in `commitSync`, and a
librdkafka consumer did not start.

**Cause:** [Offsets need a confirmed topic](bug-offsets-of-recreated-topic.md), no leader could confirm that one, and
clients retry the whole request.

**Fix:** If every missing node has stopped and the running ones have compared their catalogs, such a topic needs no
confirmation, as in HTTP. While a node is silent, it takes the commits that continue its stored offset: neither the
offset nor the leader epoch falls, and the commit comes from a member, names an epoch, or repeats the offset.

**Open:** While a node is silent, the coordinator refuses that topic's other commits, and any OffsetFetch that includes
its stored offset. So a consumer that starts or rebalances then still waits for all its topics. The coordinator sees the
same in a power loss as in a partition whose other side has recreated the topic, and every answer is wrong in one of
them: the stored offset skips the successor's first records, and -1 resets a consumer of the surviving topic. An error
for one partition does not help, since the Java consumer then retries or fails the whole request.

**Cost:** A recreation that only the stopped nodes knew of is missed. If a consumer reaches both sides of a partition and
follows a recreation, a commit that looks like a continuation is acknowledged, and later reads -1. A refusal would have
left -1 too, and the offset is never served for the successor.

**Tests:** `TestOfflineTopicKeepsItsOffsetsWhileTheMissingNodesAreStopped`,
`TestRunningConsumerCommitsAnOfflineTopicWhileANodeIsSilent`. Expected failures:
`TestStartingConsumerFetchesAnOfflineTopicsOffsetWhileANodeIsSilent`, `TestCommitSurvivesARecreationBehindAPartition`.
