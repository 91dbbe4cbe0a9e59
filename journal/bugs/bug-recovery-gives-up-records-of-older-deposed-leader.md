# A recovery gives up a deposed leader's committed records after an upgrade

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** The source's damaged WAL writes ended just before an election, and the deposed leader survived intact. If that node still ran an older release,
or such a release had written a damaged range that began with an election, `group recover` gave up records that the deposed leader had committed.

**Cause:** A term start that follows skipped entries has the offset from before them, and that was taken for the offset of the fork.

**Fix:** The index of such a fork locates it in the other copy. For a replica of an older release that is not quarantined, the plan uses its reported commit index.

**Failed attempt:** That alone kept the record, but its retry was written again, because the older donor computes the fork itself.
The request for its state now has the offset that the next batch proves.

**Cost:** None.

**Test:** `TestRecoveryKeepsCommittedRecordsOfADeposedLeaderOfAnOlderRelease`.
