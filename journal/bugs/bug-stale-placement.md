# A leader with an old catalog undoes membership changes

**Found by:** a model that had not written the code, checking histories of requests.

**Symptom:** A node without a link to the metadata leader became a group's leader, and shrank five voters to three or
moved replicas back to decommissioned nodes. The loss of a minority of disks then lost acknowledged records.

**Cause:** Each leader drove the membership toward its own copy of the catalog.

**Fix:** A leader adopts a placement only after the metadata leader has confirmed its catalog, later than both its
election and the placement's arrival. That needs no new format. From cluster version 4, it also logs the placement with
its catalog version, which later leaders follow without any confirmation. A recovery of the metadata group raises that
version's generation. A restore or a recovery of the group clears the logged placement. A leader with no placement keeps
the present nodes, and still replaces lost disks.

The simulator's first check was too strict: a voter whose disk is lost may leave before its replacement votes.

**Cost:** A move starts one round trip and up to 100 ms later. While the metadata group is down no move starts, and a
recovered group keeps its single replica. Before finalization, a change of leader then also pauses a running move. A
leader that runs 0.3.0 still has the bug.

**Test:** `TestLeaderWithAnOldCatalogKeepsACompletedMembershipChange`,
`TestPlacementOfARecoveredCatalogReplacesOneAtAHigherOffset`, and `checkMembershipChange` in every simulation.
