# One slow clock expires consumer offsets

**Found by:** a model that had not written the code, testing consumer groups.

**Symptom:** With one of three clocks 8 days behind and another node restarting, acknowledged commits were deleted
within a minute.

**Cause:** Commits and state changes were dated by the lower median, which of two clocks is the slow one.

**Fix:** They are dated by the upper median, and aged by the lower.

**Cost:** One fast clock of two delays the expiry of what was committed meanwhile.

**Test:** `TestSlowClockDoesNotBackdateACommit`.

**A second cause,** suspected from reading by another such model: the last report of a stopped node with a slow clock could confirm the
coordinator's slow one. Commits now ignore that report, [as records do](bug-fast-clock-stops-retention.md)
(`TestSlowClockOfAStoppedNodeBackdatesNoRecord`). `TestTimeBoundsIncludeTheCorrectClockWhileAnotherNodeIsDown` had required the report to
count there, and now requires the later live clock.
