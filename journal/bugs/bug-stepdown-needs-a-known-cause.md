# A leader stayed while its appends failed

**Found by** models that had not written the code, testing consensus and stress; the last case by reading.

**Symptom.** A group failed its appends for minutes beside a healthy majority:

- The leader was stalled, slow or full, and that majority included a node that the leader did not reach.
- The leader's compaction was at its bound, and the followers kept up.
- The leader's disk had nearly stopped, and the followers were merely busy.

**Cause.** Each stepdown rule needed proof of its own cause from the leader's view, and no rule looked at the appends.

**Fix.** One fallback, with the reason `appends failing`. A group moves, at most once a minute, after 5 s in which its appends failed and the
same in-step voter may have done better throughout. That holds if any of these does:

- Commits are slow, and probes show that the voter has fast links to a majority, which may include nodes that the leader does not reach.
- The leader is overloaded, and the voter has a fifth of its delay.
- The leader admits nothing although nothing is queued, for whatever reason. The voter is not overloaded, reaches a majority with
  space, and has compacted further if compaction is the bound.

**Rejected, by reasoning.** Moving on failures alone. The followers of a flooded group look idle, so it would move every minute between equal nodes.

**Cost.** About 6 s of failures precede the move, or the rest of the group's minute. The successor may be quarantined, and the old leader then is.

**Tests.** Those of `test/sim/fallback_test.go`, and `TestLeaderAtItsCompactionBoundYieldsOnlyToAFollowerThatCompacts`.
