# The login lease locked users out after a deletion, and missed tails and replaced leaders

**Found by** a model that had not written the code, testing [the lease](bug-removed-node-admits-revoked-users.md) on real processes. No release has the first bug.

| How it showed | Cause | Fix |
|---|---|---|
| After `topic delete` of 2,000 partitions, every node of a healthy cluster refused all logins for 103 s | The holder named one group per leader and attempt. A deleted topic's groups keep their leaders, but grant nothing | The grantor chooses among the groups that it leads, and knows which are sealed. It prefers the metadata group, and then the last one that confirmed |
| A local tail on a decommissioned node delivered 68 MB after the revocation had succeeded | The lease was checked only at a request's admission | It is also checked before a read's response, and before each page of a tail that has records. Both wait up to 1 s for it, and then fail retriably |
| A replaced server that led a partition with one replica renewed its own lease indefinitely, and the revocation succeeded | A replacement is registered while the old process is still a voter, unlike a decommission | The revocation fails with `outcome_unknown` while a replacement lacks its replica of a leaderless group, most of whose voters were replaced |

| Rejected | Why |
|---|---|
| The holder skips deleted topics | Its catalog may be older than the grantor's, and only the grantor knows which groups have confirmed |
| End every tail when the lease expires | A tail outlasts an outage of its partition, and delivers nothing meanwhile |
| No lease from a group with one replica | Its holder must keep serving while its peers are down |

**Cost.** The peer call `node.grant-login-lease`, from cluster version 6, replaces the extension of `node.confirm-leaders`. With TLS, after a node with a partition's only replica has lost its disk,
a revocation takes effect on all members but reports an unknown outcome, until that partition is recovered or its topic is deleted. The cluster cannot tell a wiped disk from a second server.

**Open.** Those two commands declare the old process dead, so it must be stopped first, as before. A tester then found gaps for [moving replicas](bug-moving-sole-replica-keeps-login-lease.md) and [Kafka connections](bug-kafka-connection-outlives-login-lease.md).

**Tests.** `TestDeletedTopicWithMostGroupsInterruptsNoLogin`, `TestReadThatOutlastsTheLoginLeaseSendsNothing`, `TestTailDeliversNoRecordWithoutTheLoginLease`, `TestRevocationIsUnconfirmedWhileAReplacedNodeMayLeadAGroup`.
