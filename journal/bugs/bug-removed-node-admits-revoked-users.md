# A removed node that ran behind a partition admitted revoked users

**Found by** a model that had not written the code, reading the limits of revocations. [An earlier attempt](bug-revoked-certificate-fences-nodes.md) had only reasoned about leases.

**How it showed.** A node was cut off and decommissioned, and `user revoke` succeeded. The node went on giving that user its local reads, its status and its lists of users and ACLs.

**Cause.** A revocation must succeed beside a dead node that was decommissioned, and cannot tell it from one that runs. Nothing ended the logins of the latter.

**Fix.** From cluster version 6, a node admits logins under a lease of 6 s, counted from its request (`node/metadata/login_lease.go`). The leader of *any* group grants it after a read round, unless its catalog shows that the node
was decommissioned, replaced or forgotten. A node asks once a second, and asks every leader after 2 s without an answer. Each node also notes when its catalog last removed a process,
and a revocation waits until the leases that it may have granted before that have expired.

A decommissioned node is in no group, so its side of a partition has a leader only through other nodes. Those are members, and a revocation does not succeed without them.

| Rejected | Why |
|---|---|
| A lease from the metadata leader, or from a majority of the nodes | Healthy partitions would stop during an outage of other nodes |
| A lease from any peer | The nodes of a decommissioned rack would renew each other's |
| Renewal by the leaders' announcements, without a call | After a pause, old announcements in a socket would renew it |
| A lease of 30 s | A revocation after a decommission would outlast its command's timeout |

**Cost.** Only with TLS, and with more than one node.

- A node that reaches no leader of any group for 6 s admits no login, like one that has just started. It could serve no append and no linearizable read anyway, but it loses its local reads. Its status, its metrics and `group recover` then need the admin certificate.
  That includes the last node of three, unless it leads a partition with one replica. Healthy partitions keep serving without the metadata group.
- After a pause of over 5 s, a node refuses logins retriably for one round trip. A decommissioned node admits none.
- A revocation waits until 6.3 s after a decommission, a rebuild or a recovery of the metadata group. In a cluster that has ever had one, it also waits that long after a node's start.
- One call and one read round per node and second, usually at the metadata leader.

A tester then found [three gaps](bug-login-lease-gaps.md).

**Open.** A removed node that still leads a group renews its own lease. That needs a `group recover` that abandons its majority, or the deletion of its topic. It sees the same disk and the same silence as the holder of a healthy
partition with one replica whose peers are down, which must keep serving. The admin certificate keeps the status and the recovery, for the reason in the earlier attempt.

**Tests.** `TestDecommissionedNodeThatRunsCutOffAdmitsNoRevokedUser`, `TestReplacedNodeThatRunsCutOffAdmitsNoRevokedUser`, `TestDecommissionedNodeGetsNoLoginLease`, `TestOneHealthyGroupKeepsLoginsWithoutTheMetadataGroup`, `TestLoginsSurviveTheLossOfTheMetadataLeaderAndReturnWithAMajority`.
`TestDecommissionedNodeThatLeadsAnAbandonedGroupAdmitsNoRevokedUser` is the expected failure.

On four processes with dropped packets, the revoked user got local reads from the decommissioned node before the fix, and 503 after it. The revocation took 6.2 s instead of 0.06 s.
With two of the three remaining nodes killed, all 142 appends to a partition with one replica succeeded, over 15 s.
