# Retries were written twice after a forgotten growth was repeated

**Found by:** a model that had not written the code, testing recent fixes. Release 0.3.0 has it too.

**Symptom:** A recovery of the metadata group forgot a topic's growth. Named producers appended, and the operator repeated the growth. Retries through a node
that had served the producers during the first growth were stored again in the new partition.

**Cause:** A node caches each producer's last append in a previous partition, keyed by the group count. That append is final only while no recovery
lets the partition take the key again.

**Fix:** The key has the ID of the topic's last group, which a repeated growth changes, and the metadata group's generation, for a growth that a second
recovery restores. A node that may have missed changes knows neither, so it asks the previous partition again.

It still uses its cache while it knows the leader of the key's partition but not that of the previous one, or one leaderless partition would stop the
others during any outage of the metadata group. An append that relies on the cache therefore names the sender's catalog generation, in a trailing field that
earlier builds ignore. A leader of a later generation refuses it, and the sender repeats it without the cache.

**Failed attempt:** Such a node asked only if it knew the previous partition's leader. An isolated node then used its cache, waited for the current partition's
leader, and sent the append when it reconnected.

**Cost:** After a recovery, each producer's next append needs its previous partitions once more. While a node may have missed changes, each named append by
key to a grown topic takes a read round in those partitions.

**Limits:** The duplicate remains if the sender or the leader runs an earlier build, or if the leader has missed the recovery too. Neither can tell
that state from an outage of the metadata group and of the previous partition.

**Tests:** `TestCachedBoundOfAForgottenGrowthIsNotUsed`, `TestGrowthsAndRecoveriesCauseNoDuplicateAndNoLastingRefusal`,
`TestSenderThatMissedARecoveryAndKnowsNoPreviousLeaderWritesARetryOnce`, `TestForwardedRequestKeepsItsBoundGeneration`.
`TestSenderAndLeaderThatMissedARecoveryWriteARetryOnce` is an expected failure.
