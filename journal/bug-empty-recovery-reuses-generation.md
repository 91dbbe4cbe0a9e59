# An abandoned replica displaced the recovered one

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** A group with one replica was recovered empty twice, and the other nodes restarted in between. When the abandoned node
returned, about 32 later appends left the log.

**Cause.** Without a copy, the only known term came from announcements, which a restart forgets. Both recoveries had generation 1.

**Fix.** The metadata leader stores each group's generation in its topic record, and every recovery exceeds it.

**Cost.** A format change. It needs cluster version 4, and a metadata leader that saw the earlier recovery.

**Test.** `TestGenerationIsKnownAfterAllOtherNodesRestart`.
