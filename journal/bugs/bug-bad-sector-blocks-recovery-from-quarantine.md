# A bad sector in a quarantined source blocks every recovery

**Found by:** a model that had not written the code, testing recoveries. With other copies it was a regression; for a sole copy, release 0.3.0 has it too.

**Symptom:** One sector of the source returned EIO, in a range that no other survivor held. Every attempt ended with "repeat the command to see what is lost",
or with the I/O error, and the group stayed down.

**Cause:** An I/O error only suspends a range, and the manifest keeps it. Each plan reopened the quarantined store, and so never saw the gap that needed a
confirmation. A sole copy was not verified, and the scan for sequences failed each time.

**Rejected:** Dropping the range durably in the failed attempt. Two seconds of read errors would have destroyed records without a confirmation.

**Fix:** The node remembers in memory what a failed attempt has suspended. A plan and a recovery read those ranges again, and count the ones that still fail as
gaps. A recovery refuses a source that holds less than its plan found. The ranges leave the manifest only after all checks of a confirmed recovery.
A sole copy is verified once a media error has ended an attempt.

**Cost:** The first attempt fails, and so does the first after a restart of the source's node.

**Test:** `TestOnlyAConfirmedRecoveryDropsAnUnreadableRange`.
