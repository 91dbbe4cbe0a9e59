# A recovery that repeated a generation gave new records the age of lost ones

**Found by** a model that had not written the code, reading the [saved ages](bug-leader-change-restarts-erasure-deadline.md). Another reproduced it on a node in virtual time.

**How it showed.** A group was recovered twice, and took a record under a fast clock. The node lost its WAL before the segments had that record or the catalog's record of those recoveries.
After the next recovery, a new record at the same offset was deleted before `retention.ms`.

**Cause.** Only its generation tied `log-end-ages` to a history. Nothing else remembered that generation, so the next recovery took it again.

**Fix.** A recovery from the quarantine durably removes the file before it adopts the store. A live replica knows its generation, so its recovery always exceeds it.

**Cost.** One more sync of a directory, if the file exists. Its ages were already meant to end with a recovery.

**Test.** `TestRecoveryThatRepeatsAGenerationGivesNoAgeToNewRecords`
