# A backup deleted the only copy of a range that a recovery had given up

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** The next periodic run exited with 0, and kept 100 to 200 of 4,000 records.

**Cause.** Only a lost log end was checked. The loss made the backup more than twice the size of the group, which started a whole copy.

**Fix.** A snapshot lists the lost ranges, and a run fails if the previous backup holds a new one. Before finalization the cluster does not
keep that list, so a run also fails if the empty block of a recovery would replace records.

**Cost.** Backups into that directory fail until one passes `--discard-lost-records`.

**Test.** `TestCreateKeepsARangeThatARecoveryGaveUp`.
