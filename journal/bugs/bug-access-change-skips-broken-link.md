# A change of access does not wait for a node whose link has just broken

**Found by:** a model that had not written the code, testing access control.

**Symptom:** A node lost only its link to the metadata leader, and `acl remove` succeeded about 0.6 s later. In some trials
that node acknowledged the user's appends for up to 0.25 s more.

**Cause:** The leader [asks every node that it reaches](bug-access-after-removal.md). Between the link's timeout and the periodic
probe that finds a proxy, it took the node for unreachable.

**Fix:** Before it skips a node, the leader asks it through every live peer. On real processes, 5 of 20 trials failed before,
and none of 60 afterwards.

**Cost:** For each node that is down, a change of users or rights makes one call per live peer. It waits up to 2 s for a peer that
does not answer.

**Test:** `TestChangeOfAccessAwaitsANodeWhoseLinkHasJustBroken`.
