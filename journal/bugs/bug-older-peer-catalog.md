# A starting node went back to a peer's older catalog

**Found by** the simulator, as two leaders in one term. No release had the bug: it came with the copying of catalogs from peers.

**Symptom.** A node restarted and created an empty replica of a group that it had deleted. With a voter that had missed the
deletion, that replica elected a leader in a term that had already had one.

**Cause.** Until its own catalog has loaded, a node's catalog version is zero, so any peer's copy counted as newer. The tombstone
of a deleted group is dropped once the stored catalog has the deletion, and nothing else prevented the replica.

**Fix.** The first catalog of a process comes from a peer only if it reaches the commit offset of the local metadata replica.

**Cost.** A node whose metadata replica has a gap or cannot be read gets no catalog from a peer that is further behind.

**Test.** `TestOlderCatalogOfAPeerCreatesNoDeletedReplica`.
