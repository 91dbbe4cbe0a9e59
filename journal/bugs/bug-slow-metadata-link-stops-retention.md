# A slow link to the metadata leader stops retention and compaction

**Found by** a model that had not written the code, checking clients' histories under slow links.

**Symptom.** With a round trip of 1.2 s between a group's leader and the metadata leader, the group deleted and compacted nothing, missed
`max.compaction.lag.ms`, and then refused appends with "compaction is behind". A saturated link did the same; a broken one did not.

**Cause.** A leader decided only while its metadata replica was in step, or while it knew no metadata leader. Behind a slow link neither holds.
Since idle links are probed too, that state no longer ended.

**Fix.** Such a leader asks the metadata leader for the end of its log, by any route, and decides unless its catalog lacks a change. No answer
counts as no leader. The guarantee for a successful change of settings never rested on this check, but on the copy in each group's log.

**Other users of `IsCatalogFresh`**, read and not changed. Behind a slow link, as behind a broken one,
a group without a leader refuses local reads. The others run on the metadata leader or fall back to asking peers.

**Cost.** At most one call per second from a node whose metadata replica is not in step.

**Test.** `TestRetentionContinuesWithASlowLinkToTheMetadataLeader`. `TestSlowLinkToTheMetadataLeaderDeletesNothingByReplacedSettings` passes without the fix too.

The same link also [kept the node unready](bug-slow-metadata-link-keeps-node-unready.md).
