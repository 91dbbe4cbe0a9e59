# A slow link to the metadata leader kept a node unready and its replicas in place

**Found by:** the authors of two earlier fixes for slow links, as their limits.

**Symptom:** With a round trip above 1 s to the metadata leader, a node never became ready and kept its quarantined data. Above 2 s, the groups that it led moved no replica.

**Cause:** Background work used limits that exist for clients. "In step" bounds the age of a follower's read to a second, and a confirmation of the catalog ends after 2 s because a client waits for it.
By the code, the same limits kept a copied data directory marked as a copy, and never ended the check after a pause.

**Fix:** `ConfirmCatalogInBackground` waits up to 15 s for a leader whose link stays alive. A complete metadata replica behind a delayed link asks the leader for its confirmed log end,
one call at a time, and counts as caught up while it reaches each answer. Readiness, the quarantine and the copy's marker use that. Every answer to a client keeps its limit and its proof.

**Rejected:** A longer timeout for the shared confirmation would let one open call delay clients. Data replicas behind such a link still make the node unready: they are over a second behind,
and appends would wait for them if the next node were restarted.

**Cost:** At most one call per second from such a node.

**Tests:** `TestNodeBehindASlowMetadataLinkBecomesReady`, `TestNodeBehindASlowMetadataLinkDeletesItsQuarantine`, `TestLeaderBehindAVerySlowMetadataLinkAdoptsAPlacement`.
