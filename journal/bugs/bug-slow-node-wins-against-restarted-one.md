# A slow node won elections against a node that had only restarted

**Found by** a model that had not written the code, killing a leader in the simulator while one follower had a slow disk and the other had restarted 13 s before.

**How it showed.** With a disk delay of 40 to 300 ms, or 5% of packet loss, the faulty follower won 6 of 8 elections. It then kept those groups for their minute. Without the restart it won none.

**Cause.** An overloaded node, an unfit one and one in its election backoff all had `LowPriority`, so the member order decided.

**Fix.** A node that is overloaded or unfit now, or has a failed disk, campaigns a further 300 ms later (`raft.UnfitPriority`).

**Cost.** If all candidates are overloaded or have full disks, an election starts 300 ms later.

**What remains.** A fault that began within the last seconds has no verdict yet. A restarted node that still has gaps waits as long as an unfit one.

**Test.** `TestUnfitNodeWinsNoElectionAgainstARestartedOne`.
