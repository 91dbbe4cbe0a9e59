# Two recovered sides both acknowledged appends after they had met

**Status:** fixed from the moment at which they meet.

**Found by:** a model that had not written the code, reading the manual, which admitted it.

**Symptom:** Two sides had each recovered `metadata` without the other. They detected and reported that, yet both went on acknowledging appends until the operator discarded one.

**Cause:** A diverged lineage only excluded the peer.

**Fix:** A node that gets heartbeats from a diverged peer refuses new appends with a retriable error. Reads and commands go on. It resumes once five heartbeats are missing, so stopping the discarded side suffices.

**Rejected:** Letting one side continue, chosen by the lineages. They do not show which side the operator will keep, so a single stray node could win, stop the real cluster, and acknowledge appends that are then discarded.

**No fix is possible for sides that cannot reach each other.** In one history, nodes 1 and 3 are destroyed, and the operator recovers on node 2, which must then acknowledge appends. In another, node 3 is only cut off and has been recovered too.
Node 2 receives the same in both, and so does node 3 in the mirrored pair. Likewise, a backup cannot report a forgotten partition that no reachable node has heard of. `TestOnlyOneOfTwoSeparatedRecoveriesAcknowledgesAppends`

**Cost:** Starting one separately recovered node stops the appends of every node that it reaches, until it is stopped again. The append path has one more comparison.

**Test:** `TestDivergedLineagesRefuseEachOther`, which now also requires the refusal and its end.
