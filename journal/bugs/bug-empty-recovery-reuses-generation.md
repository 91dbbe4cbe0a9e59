# An abandoned replica displaced the recovered one

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** A group with one replica was recovered empty twice, and the other nodes restarted in between. When the abandoned node
returned, about 32 later appends left the log.

**Cause.** Without a copy, the only known term came from announcements, which a restart forgets. Both recoveries had generation 1.

**Fix.** The metadata leader stores each group's generation in its topic record, and every recovery exceeds it.

That needs cluster version 4. Before it, each node without a replica stores a tombstone for the replica IDs below the announced
generation. Every release reads that record.

Both need a node that has seen the earlier recovery. Without one, only time orders the two, so a recovery now also exceeds a term that
its node derives from the clock: one per 2 s since 2026, in the first half of each generation. The same tie existed between recoveries from
two survivors: when the first returned, real processes lost the later append, and nodes in virtual time did not become ready.

**Wrong guess.** That no fix was possible because nothing reachable shows the earlier recovery. The later one need not know of it to exceed it.

**Cost.** A format change, and before finalization one WAL record per recovered group and node. Terms and leader epochs after a recovery are in the
tens of millions, and a group can be recovered about 8,000 times at worst, instead of 16,000.

**Open.** The tie remains if the later node's clock is behind the earlier recovery or outside 2026 to 2042, and within 18 hours after a recovery that both
have seen, whose term is still above the clock's. Each recovery must skip 65,536 terms, and terms are 31-bit Kafka leader epochs, so a clock that
advanced that much per minute would exhaust them in 12 days. The displaced appends stay in `displaced/`.

**Test.** `TestGenerationIsKnownAfterAllOtherNodesRestart`, `TestEmptyRecoveryOutlastsAnEarlierOneThatNoLiveNodeSaw`,
`TestRecoveryOutlastsAnEarlierOneFromAnotherSurvivor`. `TestThirdRecoveryOfADayOutlastsASecondThatNoLiveNodeSaw` is an expected failure.
