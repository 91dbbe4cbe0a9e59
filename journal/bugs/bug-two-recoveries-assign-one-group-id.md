# Two recoveries of the metadata group assign the same group ID

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** The metadata group was recovered on one node, which created a topic and stopped. It was recovered again on another node, which created a second topic.
Both topics had one group ID. After the first node returned, every node served the first topic's records as the second's, and none of its own.

**Cause:** The first ID after a recovery depended only on the generation. [Ordering recoveries by time](bug-empty-recovery-reuses-generation.md) separated their terms,
but the generation of that term changes only every 18 hours.

**Fix:** The term of a generation's first assignment selects its first ID, with 32,768 IDs per term. The IDs below are a skipped range, which older releases understand.
From that assignment on, the earlier recovery's groups count as forgotten, so they can be adopted or deleted.

**Rejected:** A new range in every term, which would add a permanent catalog record per election.

**Limits:** The IDs still collide if both assignments have the same term, which takes a wrong clock, a third recovery within 18 hours, or recoveries by release 0.3.0.
They also do if a metadata leader of 0.3.0 makes both assignments.

**Cost:** None.

**Test:** `TestTwoRecoveriesOfOneGenerationAssignDifferentGroupIDs`. `TestTwoRecoveriesOfOneTermAssignDifferentGroupIDs` is expected to fail.
