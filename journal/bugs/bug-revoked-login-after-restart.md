# Revoked credentials work on a node that starts without a metadata leader

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** A revoked user appended through a restarted node whose peer knew of the revocation. A revoked certificate
recovered the metadata group through a wiped node.

**Cause:** After 3 s without a leader, a node trusted its own catalog, or none.

**Fix:** It first gets the newest catalog of its live peers. A node that has reached no peer since it started admits
only `/metrics`, the status of the cluster, nodes and groups, and `group recover`, unless the voters refuse connections.
The first version lacked that exception, and so stopped logins during a plain outage. A revocation that only stopped
nodes have is therefore still missed.

**Cost:** A node whose peers are all silent admits no client after a restart, until a peer returns or the metadata group
is recovered.

**Test:** `TestStartingNodeLearnsOfARevocationWithoutAMetadataLeader`, `TestNodeThatStartedIsolatedAdmitsOnlyDiagnosis`.

**Why the cost stays:** A node that starts among silent peers observes the same after their power loss as behind a
partition whose other side has revoked a user. Any login that it admits in the first case, it admits in the second.
`TestNodeThatStartsWithoutTheMetadataGroupServesItsHealthyGroup` is the expected failure.

**Since then:** [Access fails closed](../access-fails-closed.md) replaces this behaviour.
