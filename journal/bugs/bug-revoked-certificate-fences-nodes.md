# A revoked certificate could fence the nodes that had revoked it

**Found by** a model that had not written the code, reading the limits of revocations.

**Symptom.** A node had missed a `cert revoke`, and started alone. The revoked certificate recovered the metadata group on it, and the other nodes fenced their data when they met it.

**Cause.** A node followed any longer lineage, and the lineage did not say who had made it.

**Fix.** From cluster version 6, a recovery records the start of its admin certificate. A node whose catalog has revoked that certificate refuses the lineage and logs an error. A starting node first waits up to 5 s for its catalog.

**Open.** The lone node still accepts the certificate. It sees the same disk and the same silence whether the others are lost for good, and the certificate is the only way to repair the cluster, or whether they have revoked it behind a partition.

A decommissioned node that runs cut off is the same case from both sides. The leader cannot tell it from a dead one, beside which a revocation must succeed. The node cannot tell the partition from the death of its peers, in which it must keep admitting logins.
A lease would end its logins, and those of the last node of every three-node cluster.

On four processes, with dropped and with rejected packets, such a node gave a revoked operator its local reads, status, metrics, and unconfirmed lists of users and ACLs. It refused the topic's description and the backup's catalog.
Those are the answers that a node without any leader owes to a valid user, so a lease on "no partition has a leader" would remove exactly them, in every outage of a majority. It would also have to be waited out: there, the decommission
and the revocation were complete about five seconds after the cut. [That lease was built later](bug-removed-node-admits-revoked-users.md), at this cost. It does not help the lone node: no leader can renew it, and the recovery must stay possible.

**Cost.** After such a recovery, the two sides stay apart until an operator resets one.

**Test.** `TestRecoveryByARevokedCertificateFencesNoNodeThatKnowsIt`, which also holds an expected failure.
