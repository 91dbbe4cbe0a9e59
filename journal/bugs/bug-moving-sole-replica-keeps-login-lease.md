# A revocation succeeded beside a replaced server whose only replica was moving

**Found by** a model that had not written the code, testing [the login lease](bug-login-lease-gaps.md) on real processes.

**How it showed.** A node was cut off while `topic alter --replicas 3` copied its partition with one replica, and another server took its ID. `user revoke` succeeded. The old process renewed its own lease, and gave that user records 15 s later.

**Cause.** `mayPredecessorLead` counted the replaced nodes among the catalog's voters. Those are the target of a move, and not the membership.

**Fix.** The catalog does not hold the membership, so two rules cover it. Each fails the revocation with `outcome_unknown`.

| Where | Rule | Needed when |
|---|---|---|
| The node that awaits the revocation | Most voters of a leaderless group's last announced membership have a replaced incarnation | The move's target, or the replacement, is stopped |
| The replacement | It has no replica of a group, and has heard of no leader of it, although most of the catalog's voters are not stopped | The other nodes have restarted, and so lost the announcement |

Rejected: any leaderless group at a replacement. A node counts as replaced for good, so a cleanly stopped holder of an only replica would then fail every revocation.

**Cost.** If a node that was ever replaced has seen no leader of some group since its start, and that lasts through the revocation's 5 s, the revocation takes effect but reports an unknown outcome.

**Left,** by reading: both at once. The metadata leader has restarted since the cut, and the replacement or the move's target is stopped. No running process then knows the membership.

**Tests.** `TestRevocationIsUnconfirmedWhileAReplacedNodeMayLeadAMovingGroup`, `TestStoppedSoleReplicaDelaysNoRevocationAfterAnotherNodeWasReplaced`. `TestRevocationIsUnconfirmedWhenNoRunningNodeKnowsTheMembership` is the expected failure.
