# A node behind a gap in the catalog admitted a revoked user

**Found by.** A model that read the code, and suspected an older catalog after a damaged metadata segment.

**How it showed.** In a test, a running node missed a revocation behind a partition. The only live node with the revocation had lost that
segment. The first node rejoined the metadata group, could not fill its gap, and went on accepting the user.

**Cause.** A catalog stopped being current only if a peer reported a newer one, and a node with a gap reports none.

**Fix.** It also stops being current once it has lacked, for 2 s, what the local replica has committed above a gap. That applies only
while the replica has a leader, so an operator who cannot fill the gap stops the damaged node to log in.

**Wrong guess.** That the damaged node itself goes back to an older catalog. It did not in 36 combinations of a removed, truncated, flipped or
unreadable segment, with and without an outdated peer.

**Cost.** Such a node refuses logins until the gap is filled.

**Test.** `TestNodeBehindAGapInTheCatalogAdmitsNoRevokedUser`.
