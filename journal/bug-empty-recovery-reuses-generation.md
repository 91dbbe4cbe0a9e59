# An abandoned replica displaced the recovered one

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** A group with one replica was recovered empty twice, and the other nodes restarted in between. When the abandoned node
returned, about 32 later appends left the log.

**Cause.** Without a copy, the only known term came from announcements, which a restart forgets. Both recoveries had generation 1.

**Fix.** The metadata leader stores each group's generation in its topic record, and every recovery exceeds it.

That needs cluster version 4. Before it, each node without a replica stores a tombstone for the replica IDs below the announced
generation. Every release reads that record.

**Cost.** A format change, and before finalization one WAL record per recovered group and node. The metadata leader, or before finalization
a node that answers, must have seen the earlier recovery. If none has, nothing reachable shows that it happened, and the displaced appends stay in `displaced/`.

**Test.** `TestGenerationIsKnownAfterAllOtherNodesRestart`. `TestEmptyRecoveryOutlastsAnEarlierOneThatNoLiveNodeSaw` is an expected failure.
