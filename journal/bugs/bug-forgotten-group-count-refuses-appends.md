# After a forgotten growth, a partition refused every keyed append

**Found by:** a model that had not written the code, testing recent fixes. Release 0.3.0 has it for named producers. Checking the group count of
appends without a producer extended it to them.

**Symptom:** A recovery of the metadata group forgot a topic's growth. An abandoned node that knew of it reconnected while producers retried through it.
From then on, keyed HTTP appends through any node got 503 `stale_partition_count`, also after restarts.

**Cause:** A request names a group count but no generation. The leader committed the forgotten count under its own generation, where it outranked the topic's.

**Fix:** After a recovery, a leader refuses a named producer's count that is above its catalog's, unless its log has it in this generation. The sender
repeats the request with its next catalog. Before the first recovery no count can be forgotten, so nothing changes there.

A log can already have such a count from an earlier build. Its leader cannot tell that from a catalog that lags behind a growth, in which accepting the lower
count would write retries twice. It therefore confirms its catalog with the metadata leader, and then commits the catalog's count. It starts over if a growth may
have followed the confirmation: the log has newer settings, it has reported a bound, or its term has changed. The count is logged twice, first under the previous
generation, because earlier builds discard their bounds only when the generation changes. No format changes.

**Cost:** In a recovered cluster, a named append that overtakes a growth waits until the leader's log or catalog has it. The repair needs a metadata leader.

**Tests:** `TestForgottenGroupCountOfASenderIsNotCommitted`, `TestGrowthsAndRecoveriesCauseNoDuplicateAndNoLastingRefusal`,
`TestCatalogOverridesAForgottenGroupCountThatAnEarlierReleaseCommitted`, `TestCatalogThatMayLagOverridesNoGroupCount`,
`TestLeaderReplacesAGroupCountThatTheConfirmedCatalogLacks`.
