# A node gave definite answers from an old catalog

**Found by** models that had not written the code, testing transactions, the operator's tools and histories of requests, and by `TestRollingUpgradeFromTheRelease`, which failed now and then.

**Symptom.** None of these needs a fault, because a node's catalog lags by 20 to 45 ms:

- Just after `cluster finalize-upgrade`, FindCoordinator gave a transactional producer the fatal `UNSUPPORTED_VERSION`. The consumer protocol and `get` refused likewise.
- Just after `topic undelete`, OffsetFetch answered "no offset". A default consumer skipped its backlog, and committed past it.
- During an unfinished growth, `get` on a cut-off node read only the old partitions, and returned a replaced value.

A test of each request against each kind of change then showed more: unknown topics and partitions in seven other requests, "no reassignment is in progress", and "the preferred leader leads".

**Cause.** Each handler decided by itself whether its catalog was good enough. Most asked `IsCurrent`, which only says that the node knows of no lag. Three releases had fixed single call sites.
OffsetFetch did confirm its topics, but had dropped the offsets of hidden topics before that. The undeletion waited for all nodes, but clients see the topic before the command returns.

**Fix.** `node.ConfirmedCatalog` can be constructed only from a confirmation by the metadata leader. A lookup in the local catalog fails with a `localAbsence`, which is retriable.
The final errors are made by functions that take a confirmed catalog (`kafka/absence.go`), so a handler that forgets the confirmation gives a retriable answer, not a wrong one.
`node.HasClusterVersion` confirms only a "no", because versions only grow. OffsetFetch keeps the offsets of hidden topics until the confirmation. `IsCurrent` now only chooses between retriable answers, or postpones work.

A topic's own groups cannot confirm its partition count: a new partition takes appends before the earlier ones know of it, and keys also move between the earlier ones. `get` without a partition therefore asks the metadata leader.

**Rejected.**

- Making `finalize-upgrade` wait for every node, as an undeletion does: a client can see the change on one node before the command returns, and a cut-off node is never reached.
- Letting new partitions refuse appends until the earlier ones have the count: it misses the keys that move between earlier partitions.
- Answering the stored offset of a deleted topic: a consumer would keep it for a successor.
- Waiting 100 ms at most for the confirmation of an unknown topic: the answer to a plain mistake would then depend on the load.

**Cost.** Requests for existing topics are unchanged. One that names an unknown topic or partition waits for one round trip to the metadata leader, or up to 2 s if that has just fallen silent; a Produce request admits its other batches first.
Without a metadata leader it gets `NOT_LEADER_OR_FOLLOWER` at once. ElectLeaders and ListPartitionReassignments need a metadata leader, as does an OffsetFetch that includes a stored offset of a deleted topic which is not purged yet.

**Left.** Without a metadata leader, two answers still come from the local catalog, so that clients of existing topics can start: the list of all topics, and an existing topic's settings.
`TestUnconfirmedListOfTopicsLacksNoCreatedTopic` and `TestUnconfirmedSettingsOfATopicAreCurrent` are the expected failures. `get` was a third, and [now refuses](bug-get-skips-partitions-that-cannot-answer.md).

**Tests.** `TestOldCatalogGivesTheCurrentAnswerOrARetriableError` sends 31 requests after each of 11 changes, to a node whose catalog is held back, with and without failing confirmations. Each answer must equal that of a current node, or be retriable.
`TestEveryRequestIsTestedWithAnOldCatalog` makes a new kind of request join it, and `TestOldCatalogRefusesNoRequestForGood` does the same for the seven HTTP routes of a topic.
The first version failed now and then: its OffsetDelete removed the consumer group's only offset, so a tick could drop the group between the two answers.
