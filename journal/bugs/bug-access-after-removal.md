# Access outlasts its removal

**Found by:** a model that had not written the code, testing the HTTP API.

**Symptom:** An append that began up to 41 ms after `acl remove` or `user revoke` had succeeded was acknowledged by
another node.

**Cause:** The command waited until the other nodes had stored the entry, not until they had applied it.

**Fix:** After any change of users or rights, the leader asks every node that it reaches, directly or through a peer,
until its published catalog has the change. After 5 s the outcome is unknown.

**Cost:** These commands wait for the slowest running node. A node of release 0.3.0 cannot be asked. While one runs,
only directly linked nodes are: the first version waited in vain for a node behind such a peer.

**Test:** `TestChangeOfAccessReturnsOnceEveryReachableNodeAppliesIt`.
