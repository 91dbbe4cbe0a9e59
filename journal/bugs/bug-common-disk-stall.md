# One slow write changed leaders

**Found by** the audit's `overload` scenario, and by reading.

**Symptom.** A WAL write of over a second moved all of a node's groups, however recent their last change, even if every disk had stalled.

**Cause.** The stall counted as a disk failure. Peers with the same stall reported theirs a moment later, and so seemed fit.

**Fix.** A stalled leader hands over only to a majority with a fifth of its delay. Within a minute of the last change it stays while
its followers commit for it, until the write is 5 s old.

**Regression.** The first version counted only the peers that the leader reached. A model that had not written it hung a leader's disk beside one broken link,
and nothing committed for 57 s. Counting every unreachable voter as fit was wrong too: another model stopped one node of three, and a stall
of 8 s blocked reads for 6 s. Such a voter now counts only if it answers through a peer
(`TestHungLeaderBehindABrokenLinkYieldsWithinItsMinute`, `TestStalledLeaderStaysWhileAnotherVoterIsDown`).

**Cost.** Within that minute, reads from a hung leader's disk fail for up to 4 s longer, and commits that need that disk wait 1 s longer.

**Tests.** `TestStallOfAllDisksMovesNoLeader`, `TestOnlyAHungWriteChangesTheLeaderAgainWithinAMinute`.
