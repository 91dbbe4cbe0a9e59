# A filtered `consume` misses deleted records and succeeds

**Found by:** a model that had not written the code, testing clients.

**Symptom:** Retention or DeleteRecords removed records from a group that `consume --since` had not reached. It exited with 0.

**Cause:** It looked up a group's first offset only on reaching that group, after output that can block for any time.

**Fix:** It finds every group's range before it prints, as the unfiltered command does. That also ends the output where
the topic ended at the start. A group that `--follow` adds is read from offset 0.

**Cost:** One small read per group. If a growth moves `--key` to an existing group, `--follow` also reports that group's
earlier deletions, because it cannot tell when they happened.

**Test:** `TestFilteredConsumeReportsDeletionsInGroupsThatItHasNotReached`.
